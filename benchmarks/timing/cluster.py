"""Where the time of a run of benchmarks.scale went.

    python -m benchmarks.timing.cluster PLAN OUT... [--rounds 2 7]

A time counts from the round's start. A phase's figures are medians over the rounds, beside the worst.
"""

import argparse
import csv
import gzip
from collections import Counter, defaultdict
from pathlib import Path
from statistics import median
from typing import NamedTuple

import msgspec
import numpy as np

from benchmarks.scale import Sighting
from benchmarks.tables import print_table
from benchmarks.timing.probe import USES, ProbeRecord
from benchmarks.timing.spread import phase_rows
from oddspan.net.config import load_cluster
from oddspan.protocol.radio import SLOTS_PER_SECOND
from oddspan.site.load import load_site

LAGGING_S = 1.0
RESTART_S = 5.0


class Arrival(NamedTuple):
    """Of an Answer at the leader."""

    at_s: float
    radio_s: float
    queries: int
    missing: int
    guests: int
    mending: bool


def why_last(arrivals):
    """`arrivals` are one gateway's."""
    first, last = arrivals[0], arrivals[-1]
    if last.queries > 1:
        return "a second query"
    if last.guests > 100:
        return "more work: a deputy"
    if last.at_s - last.radio_s > LAGGING_S:
        return "a slower machine"
    if first.missing > 100:
        return "a fault: a branch behind a rebooted relay"
    return "a fault: a few sensors" if first.missing else "a slow standing pass"


def of_the_running(times_s):
    """Without a station that was off, and has caught up later."""
    return [each for each in times_s if each < min(times_s) + RESTART_S]


class Run:
    def __init__(self, plan, outs):
        def files(pattern):
            return sorted(path for out in outs for path in out.rglob(pattern))

        self.round_s = load_site(load_cluster(plan / "cluster.toml").site).round_seconds
        self.zero_s = min(float(path.read_text()) for path in files("*.start"))
        records = [ProbeRecord(path) for path in files("*.probe")]
        self.hosts = [each for each in records if each.name.startswith("host-")]
        self.stations = [each for each in records if each not in self.hosts]
        self.served_s, self.answers = defaultdict(list), defaultdict(lambda: defaultdict(list))
        for path in files("*.jsonl.gz"):
            sightings = msgspec.json.Decoder(Sighting).decode_lines(gzip.decompress(path.read_bytes()))
            for number, at_s in {seen.round.round: seen.at_s for seen in reversed(sightings)}.items():
                self.served_s[number].append(at_s - self.start_s(number))
        for path in files("*.answers.csv"):
            for row in csv.DictReader(path.read_text().splitlines()):
                if row["round"].isdigit():
                    number, counts = int(row["round"]), (int(row[key]) for key in Arrival._fields[2:5])
                    at_s, radio_s = float(row["arrived_s"]), int(row["slot"]) / SLOTS_PER_SECOND
                    arrival = Arrival(at_s - self.start_s(number), radio_s, *counts, row["mending"] == "True")
                    self.answers[path.name.partition(".")[0], number][row["gateway"]].append(arrival)

    def start_s(self, number):
        return self.zero_s + number * self.round_s

    def passed_s(self, records, milestone, number):
        times = (each.marks[milestone].get(number) for each in records)
        return [at_s - self.start_s(number) for at_s in times if at_s]

    def leader(self, number):
        deciders = [each for each in self.stations if number in each.marks["decided"]]
        return min(deciders, key=lambda each: each.marks["decided"][number], default=None)

    def counted(self, number):
        """For each gateway, the Answers that the leader had when it judged. Only one with news counts."""
        leader = self.leader(number)
        (judging_s,) = self.passed_s([leader], "judging", number)
        for arrivals in self.answers[leader.name, number].values():
            kept = [each for each in arrivals if each.at_s <= judging_s]
            while len(kept) > 1 and kept[-1][2:5] == kept[-2][2:5]:
                kept.pop()
            if kept:
                yield kept

    def phases(self, number):
        leader, counted = [self.leader(number)], list(self.counted(number))
        return {
            "a gateway's first Answer, by the radio's clock": [each[0].radio_s for each in counted],
            "its host sends that": self.passed_s(self.hosts, "answered", number),
            "the leader has read it": [each[0].at_s for each in counted],
            "which took": [each[0].at_s - each[0].radio_s for each in counted],
            "the leader has the Answer that counts": [each[-1].at_s for each in counted],
            "it stops waiting": self.passed_s(leader, "judging", number),
            "it has decided": self.passed_s(leader, "decided", number),
            "a station has saved the round": of_the_running(self.passed_s(self.stations, "saved", number)),
            "a station's client has it": of_the_running(self.served_s[number]),
            "a host has its Finish": self.passed_s(self.hosts, "finished", number),
        }

    def round_row(self, number, phases):
        last = max(self.counted(number), key=lambda each: each[-1].at_s)
        judging_s, served_s = phases["it stops waiting"][0], min(phases["a station's client has it"])
        awaited = [
            own[-1]
            for each in self.answers[self.leader(number).name, number].values()
            if (own := [arrival for arrival in each if arrival.at_s <= judging_s]) and own[-1].mending
        ]
        return {
            "round": number,
            "90% of Answers": f"{np.quantile(phases['the leader has the Answer that counts'], 0.9):.2f}",
            "the last": f"{last[-1].at_s:.2f}",
            "why it was last": why_last(last),
            "further wait": f"{judging_s - last[-1].at_s:.2f}",
            "most that a mesh still sought": max((each.missing for each in awaited), default=0),
            "judging": f"{phases['it has decided'][0] - judging_s:.2f}",
            "saving and serving": f"{served_s - phases['it has decided'][0]:.2f}",
            "served": f"{served_s:.2f}",
        }

    def use_rows(self, rounds):
        spent_s, spans_s = defaultdict(list), defaultdict(list)
        for number, phases in rounds.items():
            start_s, leader = self.start_s(number), self.leader(number)
            most_s = start_s + np.quantile(phases["the leader has the Answer that counts"], 0.9)
            groups = {"a host": self.hosts, "the leader": [leader]}
            groups["another station"] = [each for each in self.stations if each is not leader]
            for span, times in (
                ("up to 90%", (start_s, most_s)),
                ("from there until served", (most_s, start_s + min(self.served_s[number]))),
                ("the whole round", (start_s, start_s + self.round_s)),
            ):
                for who, records in groups.items():
                    found = [each for record in records if (each := record.spent_s(*times)) is not None]
                    spent_s[who, span] += found
                    spans_s[who, span] += [times[1] - times[0]] * len(found)
        for who, span in sorted(key for key in spent_s if spent_s[key]):
            shares = np.sum(spent_s[who, span], axis=0) / sum(spans_s[who, span])
            yield (
                {"process": who, "when": span, "seconds": f"{np.mean(spans_s[who, span]):.1f}"}
                | {use: f"{share:.2%}" for use, share in zip(USES, shares, strict=True)}
                | {"waiting for the radio or a peer": f"{max(0, 1 - shares.sum()):.1%}"}
            )


def show(plan, outs, first=2, last=None):
    run = Run(plan, outs)
    numbers = [each for each in sorted(run.served_s) if first <= each <= (last or each) and run.leader(each)]
    rounds = {number: run.phases(number) for number in numbers if any(run.counted(number))}
    rows = [run.round_row(number, phases) for number, phases in rounds.items()]
    print_table(phase_rows(list(rounds.values())))
    print_table(list(run.use_rows(rounds)))
    print_table(rows)
    causes = Counter(row["why it was last"] for row in rows).most_common()
    print(f"Served after a median of {median(float(row['served']) for row in rows):.2f} s.", end=" ")
    print("The last Answer:", "; ".join(f"{cause} ({count})" for cause, count in causes))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("plan", type=Path)
    parser.add_argument("outs", type=Path, nargs="+", help="folders that hold the records, at any depth")
    parser.add_argument("--rounds", type=int, nargs=2, default=(2, None), metavar=("FIRST", "LAST"))
    options = parser.parse_args()
    show(options.plan, options.outs, *options.rounds)
