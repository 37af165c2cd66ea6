"""The promises about what is saved: rounds, actions, revisions, and their delivery."""

from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate, pairwise

from harness.audit.clients import LISTS
from harness.audit.site import seconds

FAILOVER_S = 5
CHANGES = {
    "alarms/acknowledge": "acknowledged",
    "alarms/shelve": "shelved",
    "alarms/reset": "reset",
    "works": "works_planned",
}


def holds(now, then):
    """A later release may add fields."""
    if isinstance(then, dict) and isinstance(now, dict):
        return all(key in now and holds(now[key], value) for key, value in then.items())
    if isinstance(then, list) and isinstance(now, list):
        return len(now) == len(then) and all(map(holds, now, then))
    return now == then


def is_same(era, one, other):
    return one == other or (era.upgraded and (holds(one, other) or holds(other, one)))


def place(path, item):
    return seconds(item["time"]) if path == "fed" else item[LISTS[path][0]]


def all_stations_and_the_copy_end_alike_and_verify(era):
    first, *others = era.stock["served"].items()
    for name, served in others:
        for path in first[1].keys() | served.keys():
            yield served.get(path) == first[1].get(path), f"{name} and {first[0]} differ in {path}"
    for name, code in era.stock["verified"].items():
        yield code == 0, f"verify gives {code} for {name}"


def what_was_served_never_changes(era):
    final = {path: {place(path, each): each for each in era.final[path]} for path in (*LISTS, "fed")}
    answers = [(line["station"], path, items) for line, path, items in era.answers()]
    for stock in era.of("stock", ever=True)[:-1]:
        for station, served in stock["served"].items():
            answers += [(station, path, [era.items[name] for name in served.get(path, ())]) for path in final]
    for station, path, items in answers:
        for item in items:
            same = is_same(era, final[path].get(place(path, item)), item)
            yield same, f"{station} served {path} {place(path, item)} otherwise"


def lists_and_streams_are_in_order_without_gaps(era):
    for path, (key, after) in LISTS.items():
        numbers = [each[key] for each in era.final[path]]
        yield numbers == list(range(after + 1, after + 1 + len(numbers))), f"{path} has a gap"
    for before, each in pairwise(era.final["rounds"]):
        yield each["previous"] == before["digest"], f"round {each['round']} does not chain"
    followed = defaultdict(lambda: -1)
    for line in era.of("streamed"):
        number = era.items[line["item"]]["round"]
        yield number == followed[line["client"]] + 1, f"{line['station']} streamed {number} out of turn"
        followed[line["client"]] = number
    fed = [place("fed", each) for each in era.final["fed"]]
    for line, path, items in era.answers():
        if line["what"] == "page" and items:
            places = [place(path, each) for each in items]
            if path == "fed":
                wanted = fed[bisect_left(fed, line["since"]) :][: len(places)]
            else:
                wanted = list(range(line["after"] + 1, line["after"] + 1 + len(places)))
            yield places == wanted, f"{line['station']} gave {path} {places}"


def an_answer_is_current_or_marked_as_stale(era):
    served, raised = defaultdict(list), {}
    answers = [each for each in era.answers() if each[0]["at"] >= era.lines[0]["at"]]
    for line, path, items in answers:
        served[path] += [(line["at"], place(path, each)) for each in items[-1:]]
        for each in items:
            if (
                path == "events"
                and each["change"] == "raised"
                and each["kind"] in ("outlier", "limit", "drift")
            ):
                raised.setdefault(each["alarm"], line["at"])
    times = {path: [at for at, _ in own] for path, own in served.items()}
    newest = {path: [-9, *accumulate((number for _, number in own), max)] for path, own in served.items()}
    for line, path, items in answers:
        if line.get("status") == 200 and not line["stale"] and not items:
            known = newest.get(path, [-9])[bisect_left(times.get(path, []), line["sent"])]
            is_current = known < line["since"] if path == "fed" else known <= line["after"]
            yield is_current, f"{line['station']} denied {path} {known} at {line['at']}"
    actions = [each for each in era.of("action", ever=True) if each["path"].startswith("alarms/")]
    resets = {x["body"]["alarms"][0]: x["sent"] for x in actions[::-1] if x["path"] == "alarms/reset"}
    merged = {each["alarm"] for each in era.final["events"] if each["change"] == "merged"}
    confirmed = [x for x in actions if x["status"] == 200 and x["at"] >= era.lines[0]["at"]]
    for line in era.of("alarms"):
        if line["status"] == 200 and not line["stale"]:
            listed = {era.items[name]["id"]: era.items[name] for name in line["items"]}
            due = {x for x, at in raised.items() if at < line["sent"] and resets.get(x, 2**53) > line["at"]}
            lacking = due - merged - listed.keys()
            for each in confirmed:
                alarm = listed.get(each["body"]["alarms"][0])
                if alarm and each["at"] < line["sent"] and len(alarm["actions"]) < 20:
                    lacking |= {each["key"]} - {action["comment"] for action in alarm["actions"]}
            yield not lacking, f"{line['station']} listed alarms without {lacking} at {line['at']}"


def no_request_gets_an_undocumented_error(era):
    for line in era.lines:
        if line.get("status"):
            fits = line["status"] in (200, 503) or (
                line["status"] == 409 and line["what"] in ("action", "proposal")
            )
            yield fits, f"{line['station']} gave {line['status']} for {line['path']}: {line.get('detail')}"


def a_verdict_that_reached_a_disk_is_saved(era):
    losses = [x for x in era.faults if x["how"] not in ("kill", "pause", "cut", "deaf", "mute", "apart")]
    seen = {(name, line["station"]): line["at"] for line in era.of("pending") for name in line["items"]}
    for (name, station), at in seen.items():
        verdict = era.items[name]
        is_lost = any(station in each["names"] and each["end"] > at - 5 > each["at"] - 60 for each in losses)
        if verdict["status"] in ("complete", "partial") and not is_lost:
            saved = era.fullest[bool(era.is_fed(verdict))].get(era.instant(verdict), {"covered": -1})
            yield saved["covered"] >= verdict["covered"], f"{station}'s verdict on {verdict['time']} is gone"


def times_are_true(era):
    site = era.structure
    for before, each in pairwise(era.final["rounds"]):
        is_true = site.kind != "dated" or seconds(each["time"]) == site.time_of(each["tick"])
        yield (
            is_true and seconds(before["time"]) < seconds(each["time"]),
            f"round {each['round']} is misdated",
        )
    for line, path, items in era.answers():
        if path == "rounds" and items:
            yield seconds(items[-1]["time"]) <= line["at"], f"round {items[-1]['round']} lay in the future"


def requests_of(era):
    found = defaultdict(list)
    for line in era.of("action"):
        found[line["key"]].append(line)
    return found


def a_confirmed_action_is_saved_once_and_a_refused_one_never(era):
    saved = defaultdict(list)
    for event in era.final["events"]:
        if event["change"] in CHANGES.values():
            saved[event["comment"]].append((event["change"], event["alarm"]))
    sent = {line["key"] for line in era.of("action", ever=True)}
    yield saved.keys() <= sent, f"nobody sent {saved.keys() - sent}"
    for key, tries in requests_of(era).items():
        outcomes = {(each["status"], each["id"]) for each in tries if each["status"] not in (None, 503)}
        wanted = [
            (CHANGES[tries[0]["path"]], tries[0]["body"].get("alarms", [f"works-{id}"])[0])
            for status, id in outcomes
            if status == 200
        ]
        fits = saved[key] == wanted and len(outcomes) == 1 if outcomes else len(saved[key]) <= 1
        yield fits, f"{key} got {outcomes}, and saved {saved[key]}"


def an_action_covers_only_what_its_operator_saw(era):
    requests, rises = requests_of(era), {}
    for event in era.final["events"]:
        if event["change"] == "raised":
            earlier = [] if event["number"] in era.rises else rises[event["alarm"]]
            rises[event["alarm"]] = [*earlier, event["escalated"] and event["round"]]
        elif (
            event["kind"] == "outlier"
            and event["change"] in CHANGES.values()
            and event["comment"] in requests
        ):
            saw = requests[event["comment"]][0]["saw"]["escalated"]
            fits = (saw["round"] if saw else False) in rises[event["alarm"]]
            yield fits, f"event {event['number']} covers {rises[event['alarm']]}, and its operator saw {saw}"


def of_rival_revisions_one_is_saved_and_the_other_is_told(era):
    saved, tries = era.final["revisions"], era.of("proposal", ever=True)
    for number, files in enumerate(saved[1:]):
        is_sent = any(each["base"] == number and era.items[each["files"]] == files for each in tries)
        yield is_sent, f"nobody sent revision {number + 1}"
    for line in era.of("proposal"):
        if line["status"] in (200, 409):
            is_saved = saved[line["base"] + 1 :][:1] == [era.items[line["files"]]]
            yield is_saved == (line["status"] == 200), f"a revision of {line['base']} got {line['status']}"


def the_webhook_gets_every_event_in_order(era):
    fields, got, last = ("alarm", "change", "time", "round", "value"), {}, 0
    for line in era.of("delivery"):
        body = era.items[line["item"]]
        yield line["key_fits"], f"delivery {body['sequence']} has another key"
        if body["saved"] and line["accepted"]:
            changes = [[each[key] for key in fields] for each in body["changes"]]
            fits = got[body["sequence"]] == changes if body["sequence"] in got else body["sequence"] > last
            yield fits, f"delivery {body['sequence']} is out of turn, or has changed"
            got[body["sequence"]], last = changes, max(last, body["sequence"])
    events = [[each[key] for key in fields] for each in era.final["events"]]
    delivered = [each for _, changes in sorted(got.items()) for each in changes]
    known = [len(stock["served"]["office"]["events"]) for stock in era.of("stock", ever=True)[:-1]]
    if known:  # What the copy got after the first stock was delivered before the loss, or again.
        before = [era.items[x["item"]] for x in era.earlier if x["what"] == "delivery" and x["accepted"]]
        old = [[each[key] for key in fields] for body in before for each in body["changes"]]
        while events and events[0] in old and events[:1] != delivered[:1]:
            del events[0]
    wrong = next((pair for pair in zip(events, [*delivered, None], strict=False) if pair[0] != pair[1]), None)
    yield not wrong, f"an event and its delivery differ: {wrong}"
    saved = {each["alarm"] for each in era.final["events"]}
    for line in era.of("delivery"):
        for each in era.items[line["item"]]["changes"]:
            if each["change"] == "unsaved_raised":
                yield each["alarm"] in saved, f"{each['alarm']} went ahead, and was never saved"


def alertmanager_fires_for_just_the_new_alarms(era):
    new = {each["id"] for each in era.final["alarms"] if each["state"] == "new"}
    for alerts in era.stock["alerts"]:
        firing = {x["labels"]["alarm"] for x in alerts if x["labels"]["alertname"] == "OddspanAlarm"}
        for alarm in new | firing:
            yield alarm in new and alarm in firing, f"{alarm} is {'new' if alarm in new else 'firing'} alone"


def failovers(era):
    """For each lone fault of a station, the seconds until a write that was sent after it is saved."""
    requests = requests_of(era).values()
    confirmed = [(tries[0]["sent"], [x["at"] for x in tries if x["status"] == 200]) for tries in requests]
    for episode, fault in pairwise(x for x in era.lines if x["what"] in ("episode", "fault")):
        if episode.get("name", "").startswith(("one_station", "upgrade")) and len(fault["names"]) == 1:
            saved = (at for sent, times in confirmed if sent > fault["at"] for at in times)
            yield episode["name"], min(saved, default=2**53) - fault["at"]


def saving_resumes_within_five_seconds_of_losing_one_station(era):
    for name, took_s in failovers(era):
        yield took_s <= FAILOVER_S, f"{name} took {took_s:.1f} s"
