"""Hold a record against each promise, and print what each fault cost. Exits with 1 if a promise is broken."""

import argparse
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from harness.promises import (
    alarms,
    events,
    fed,
    fetched,
    late,
    limits,
    pending,
    restores,
    revisions,
    times,
    webhook,
)
from harness.promises import history as rules
from harness.promises.history import History
from harness.promises.outages import MOST_OF_RAW, outages, steady_shares
from harness.promises.reviser import saved_drafts
from harness.promises.truth import EXACT, Truth

PROMISES = {
    "coverage": "every sensor is covered, unreached or without a reading, and truly so",
    "exact": "complete and partial rounds equal a centralized computation",
    "proved": "incomplete and refused rounds hold only true entries",
    "certain": "a certain outlier stays one whatever the unreached read",
    "status": "the status fits the coverage and the deadline",
    "unchanged": "a round is the same on every station, for ever",
    "in order": "clients get each round once, in order, without gaps",
    "chain": "digests and times chain",
    "time": "times rise, and in real time they are true and never lie ahead",
    "caught up": "a station answers 503 until it has caught up",
    "nothing lost": "nothing served or confirmed is lost",
    "answers": "only documented answers, and a reason for waiting",
    "failover": "saving resumes within 5 s, with at most one round not exact",
    "pair": "nothing is saved without a pair",
    "pending": "a lone station keeps detecting, and a pending round is saved as nothing worse",
    "late": "every pending verdict is saved once, as the round of its tick or as a true late verdict",
    "refused": "rounds with no station up are refused",
    "host": "a lost host's sensors are listed, and the others' rounds go on in time",
    "rejoin": "a host that returns rejoins",
    "stay": "after a host's return, no round loses more than 1% of the sensors",
    "alarms": "every station lists the alarms that the rounds and the confirmed actions imply",
    "webhook": "the webhook gets every change, in order, at least once",
    "events": "all stations serve one record of events, which the webhook follows",
    "once": "a confirmed action is saved once, however often it is sent under its key",
    "revised": "a confirmed revision is saved once and kept, and of two on one base the other is told",
    "in force": "each round names its revision, which comes into force in time and never goes back",
    "letters": "the sensors that a revision adds or changes are covered within 10 rounds",
    "restored": "a restored log holds all that its backup did, and the webhook is told what is new",
    "fetched": "snapshots and histories hold only true readings, say why any is lacking, and are kept",
    "fed": "every record of a fed channel is judged",
    "sides": "neither side waits for the other, and each pages its own standstill",
    "archive": "every station has the true medians of the fed channel",
    "radio": "steady rounds send under 20% of raw collection's bytes",
    "evidence": "the record holds exact rounds, stream events and confirmed acknowledgements",
}


def judge(truth, history, faults, speed, before=None, lost=None, fed_truth=None):
    """Returns the breaches of each broken promise, and each fault with its figures.

    If the log was restored from a backup as the record began, `before` is the record up to the loss, and
    `lost` is the truth with its revisions. A site with a fed channel has a `fed_truth`.
    """
    of_feed = fed.FedSide(history, fed_truth, faults).breaches() if fed_truth else ()
    faults = [each for each in faults if not each.get("feed") or each["stations"] or each["hosts"]]
    if before:
        restores.carry_over(before, history)
    episodes, rounds = alarms.episodes(history, truth)
    found = [
        *of_feed,
        *rules.verdicts(history, truth, lost),
        *rules.one_log(history, truth.round_seconds, faults, speed),
        *times.breaches(history, truth.round_seconds, faults, speed),
        *rules.order(history),
        *rules.caught_up(history, faults),
        *rules.answers(history),
        *rules.nothing_lost(history),
        *alarms.listings(history, episodes, rounds),
        *alarms.of_late_verdicts(history, truth, episodes),
        *alarms.groundless_pages(history, truth),
        *limits.breaches(history, truth, episodes),
        *alarms.refusals(history, episodes),
        *pending.breaches(history, faults),
        *late.breaches(history, truth, faults, restored=bool(before)),
        *events.breaches(history),
        *revisions.breaches(history, truth, faults),
        *fetched.breaches(history, truth, faults),
    ]
    if before:
        found += restores.breaches(before, history, faults[0]["backup"])
    else:
        found += [*webhook.breaches(history, episodes, speed), *events.delivered(history)]
    for number, share in steady_shares(faults, history, truth).items():
        if share >= MOST_OF_RAW:
            found.append(("radio", f"round {number} sent {share:.1%} of raw"))
    exact = [round for round in history.rounds.values() if round["status"] in EXACT and round["covered"]]
    if not (exact and history.events["event"] and history.confirmed):
        found.append(("evidence", "too little happened for the record to show anything"))
    costs = list(outages(faults, history, truth, speed)) if exact else []
    for outage in costs:
        when = f"{outage.fault['what']}, after round {outage.before}"
        found += [(promise, f"{when}: {text}") for promise, text in outage.breaches()]
    broken = defaultdict(list)
    for promise, text in found:
        broken[promise].append(text)
    return dict(broken), costs


def load(site, record, control=None, drafts=None):
    """`drafts` is the folder in which reviser.py kept what it proposed."""
    proposals = (drafts / "proposals.jsonl").read_text().splitlines() if drafts else ()
    history = History.load(record, proposals)
    return Truth(site, control, saved_drafts(drafts, history.events["proposal"])), history


def report(site, record, faults_file, speed, control=None, drafts=None, before=None):
    truth, history = load(site, record, control, drafts)
    faults = [json.loads(line) for line in faults_file.read_text().splitlines()] if faults_file else []
    lost, earlier = load(site, before, drafts=drafts and before.parent / "drafts") if before else (None, None)
    revised = saved_drafts(drafts, history.events["proposal"])
    fed_truth = fed.FedTruth(site, revised=revised) if history.events["fed"] else None
    broken, costs = judge(truth, history, faults, speed, earlier, lost, fed_truth)
    statuses = Counter(round["status"] for round in history.rounds.values())
    refusals = sum(event["code"] == 503 for event in history.events["page"] + history.events["single"])
    print(f"{len(history.rounds)} rounds {dict(statuses)}, served {len(history.served):,} times")
    print(f"{max((len(each['verdicts']) for each in history.events['late']), default=0)} late verdicts")
    if fed_truth:
        side = fed.FedSide(history, fed_truth, faults)
        changes = Counter(
            (each["alarm"].split("-")[0], each["change"]) for each in side.events if not each["comment"]
        )
        print(f"{len(side.rounds)} fed rounds of {len(fed_truth.records):,} records; events {dict(changes)}")
    print(f"{len(history.events['follower'])} followers had {len(history.events['event']):,} events")
    print(f"{len(history.confirmed):,} of {len(history.events['ack']):,} acknowledgements were confirmed")
    tries = [event["tries"] for event in history.events["insisted"]]
    print(f"{len(tries):,} more had a key, and were sent {sum(tries):,} times")
    if proposals := history.events["proposal"]:
        answers = Counter(code for _, code in {(each["comment"], each["code"]) for each in proposals})
        under = Counter(round["revision"] for round in history.rounds.values())
        print(f"Revisions were answered with {dict(answers)}; rounds under each: {dict(under)}")
    print(f"{refusals:,} reads were answered with 503")
    print(f"{sum(event['code'] == 200 for event in history.events['alarms']):,} lists of alarms were read")
    if deliveries := history.events["delivery"]:
        bodies, accepted = list(webhook.handled(history)), sum(each["accepted"] for each in deliveries)
        changes = Counter(change["change"] for body in bodies for change in body["changes"])
        others = f"{len(deliveries) - accepted:,} more were refused and {accepted - len(bodies):,} repeated"
        print(f"The webhook had {len(bodies):,} deliveries {dict(changes)}; {others}")
    if shares := steady_shares(faults, history, truth):
        print(f"{len(shares)} steady rounds sent at most {max(shares.values()):.1%} of raw")
    if delays_s := rules.stream_delays_s(history):
        median, p99, worst = np.quantile(delays_s, [0.5, 0.99, 1])
        print(f"Prompt followers lagged the first by {median:.2f} s (p99 {p99:.2f}, worst {worst:.2f})")
    for outage in costs:
        figures = (f"{k}={v:.2f}" if isinstance(v, float) else f"{k}={v}" for k, v in outage.figures.items())
        print(f"  after round {outage.before:3}, {outage.fault['what']}:", *figures)
    for kind in "snapshot", "history":
        held = {key for _, body in fetched.reads(history, kind) for key in fetched.values(body)}
        print(f"{len(held):,} values came in a {kind}")
    for line in fetched.progress(history, faults):
        print(" ", line)
    judged = {"alarms": history.events["alarms"], "webhook": deliveries and not before, "radio": shares}
    judged |= {"events": history.events["events"], "once": tries, "restored": before}
    judged |= {"revised": proposals, "letters": proposals and not truth.eventful}
    judged |= {"fetched": history.events["fetched"], **dict.fromkeys(("fed", "sides", "archive"), fed_truth)}
    for promise, text in PROMISES.items():
        breaches = broken.get(promise, [])
        clear = "no breach " if judged.get(promise, True) else "not judged"
        print(f"BROKEN ({len(breaches)})" if breaches else clear, text)
        for breach in breaches[:8]:
            print("    ", breach[:300])
    return bool(broken)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("site", type=Path)
    parser.add_argument("record", type=Path)
    parser.add_argument("--faults", type=Path, help="JSON Lines, as outages.py describes")
    parser.add_argument("--speed", type=float, default=1, help="the cluster's; deadlines are judged at 1")
    parser.add_argument("--control", type=Path, help="rounds.jsonl of `oddspan run`, for a site with events")
    parser.add_argument("--drafts", type=Path, help="the driver's folder of proposed revisions")
    parser.add_argument("--before", type=Path, help="after a restore: the record up to the loss")
    options = parser.parse_args()
    paths = options.site, options.record, options.faults
    sys.exit(report(*paths, options.speed, options.control, options.drafts, options.before))


if __name__ == "__main__":
    main()
