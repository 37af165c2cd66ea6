"""Every sentence of a report's opening is held against the exported tables, on seeded logs and periods.

A sentence that no check here knows fails the test, and so does one that should be there and is not.
"""

import math
import os
import random
import re
from collections import defaultdict
from datetime import timedelta
from html import unescape
from itertools import groupby

import pytest

import oddspan
from harness.overloads import Overloads
from harness.web.fake import START, served
from harness.web.helpers import answered, http
from oddspan.exports.tables import COLUMNS
from oddspan.report.page import report

SEEDS = int(os.environ.get("REPORT_SEEDS", 8))
ROUND = timedelta(seconds=30)
THRESHOLD, K = 30, 2


def slot_of(time):
    return round((oddspan.results.moment(time, None) - START) / ROUND)


def shown(slot):
    return f"{START + slot * ROUND:%Y-%m-%d %H:%M:%S}"


def plural(count, noun):
    return f"{count:,} {noun}{'s' * (count != 1)}"


def percent(share):
    return "100%" if share > 1 - 1e-9 else f"{math.floor(10_000 * share + 1e-6) / 100:.2f}%"


def duration(slots):
    return (
        f"{30 * slots} s"
        if slots < 4
        else f"{slots / 2:g} min"
        if slots < 240
        else f"{round(slots / 120, 1):g} h"
    )


class Exported:
    """A log's tables, by the half minutes since its start."""

    def __init__(self, results, sensors):
        def table(name, late=False):
            rows = results.late_rows(name) if late else results.rows(name)
            return [dict(zip(COLUMNS[name], row, strict=True)) for row in rows]

        self.sensors, self.events, self.exceedances = sensors, table("events"), table("exceedances")
        self.numbers = {slot_of(row["time"]): row["round"] for row in table("rounds")}
        self.open_alarms = table("alarms")
        self.missing, self.verdicts = {}, []
        for late in False, True:
            missing, flags = defaultdict(set), defaultdict(list)
            for row in table("missing", late):
                missing[row["round"]].add(row["sensor"])
            for row in table("flags", late):
                flags[row["round"]].append(row)
            for row in table("rounds", late):
                if row["status"] != "refused":
                    slot, lacking = slot_of(row["time"]), missing[row["round"]]
                    self.missing[slot] = self.missing.get(slot, lacking) & lacking
                    self.verdicts.append((slot, row["covered"], lacking, flags[row["round"]]))
        self.verdicts.sort(key=lambda verdict: verdict[:2])

    def state(self, slot):
        """By the manual's definition of availability, for two channels of under 100 sensors in all."""
        if slot not in self.missing:
            return "stopped"
        size, lacking = self.sensors // 2, [0, 0]
        for name in self.missing[slot]:
            lacking[int(name[1:]) % 2] += 1
        too_few = [size - each <= K for each in lacking]
        if max(lacking) > min(5, size / 4) and sum(lacking) < self.sensors:
            return "part"
        return "stopped" if any(too_few) else "whole"

    def service(self, slots):
        states = [self.state(slot) for slot in slots]
        exact = [slot for slot in slots if slot in self.missing]
        lacks = any(self.missing[slot] for slot in exact)
        if lost := len(slots) - states.count("whole"):
            yield f"The whole structure was monitored for {percent(1 - lost / len(slots))} of the time"
            yield f"Damage could have gone unseen for {duration(lost)} in all"
            last, lasted = next((state, len([*run])) for state, run in groupby(reversed(states)))
            if last == "stopped":
                when = f", having stopped on {shown(slots[-lasted])}" * (lasted < len(slots))
                yield f"Monitoring had not resumed by the end{when}"
            elif last == "part":
                yield "A part was still blind at the end"
        else:
            yield "Every round had an exact verdict" if lacks else "The structure was monitored all the time"
        if lacks:
            judged = sum(self.sensors - len(self.missing[slot]) for slot in exact)
            yield f"{percent(judged / self.sensors / len(slots))} of the readings that were due were judged"
        if exact and (count := len(self.missing[exact[-1]])):
            yield f"The last exact verdict, on {shown(exact[-1])}, lacked {plural(count, 'sensor')}"

    def passed(self, slots):
        own = [
            x
            for x in self.exceedances
            if slot_of(x["time"]) <= slots[-1] and slot_of(x["last_time"]) >= slots[0]
        ]
        if own:
            earlier = sum(slot_of(each["time"]) < slots[0] for each in own)
            before = f", of which {earlier} began before this period" * bool(earlier)
            yield f"There {'were' if own[1:] else 'was'} {plural(len(own), 'exceedance')} of a limit{before}"

    def alarms(self, slots):
        """The events of each that was active at the end, and how many cleared in the period."""
        stop = 1 + max(number for slot, number in self.numbers.items() if slot <= slots[-1])
        first = min((number for slot, number in self.numbers.items() if slot >= slots[0]), default=stop)
        events = defaultdict(list)
        for event in self.events:
            if event["round"] < stop:
                events[event["alarm"]].append(event)
        ends = {name: [e["round"] for e in own if e["change"] == "cleared"] for name, own in events.items()}
        active = [own for name, own in events.items() if not ends[name]]
        return active, sum(own[0] >= first for own in ends.values() if own), stop

    def furthest(self, slots):
        """By sensor, its last distance as an outlier in the period, in thresholds."""
        flags = (row for slot, _, _, rows in self.verdicts if slot in slots for row in rows)
        return {row["sensor"]: row["distance"] / THRESHOLD for row in flags if row["query"] == "threshold"}

    def still_listed(self, slots):
        """The outliers of the period's last verdict."""
        last = [rows for slot, _, _, rows in self.verdicts if slot in slots][-1:]
        return {row["sensor"] for rows in last for row in rows if row["query"] == "threshold"}

    def beyond(self, slots, channel):
        """The sensors that were beyond a limit when they were last read in the period."""
        found = set()
        for slot, _, lacking, rows in self.verdicts:
            if slot in slots:
                found &= lacking
                found |= {x["sensor"] for x in rows if x["channel"] == channel and x["query"] != "threshold"}
        return found


def opening(page):
    text = unescape(re.sub("<[^>]*>", "", re.search('<section id="opening">(.*?)</section>', page, re.S)[1]))
    return " ".join(text.split()).removesuffix(".").split(". ")


def first_row(page, title):
    """Whether a list of alarms begins with it."""
    firsts = re.findall(r"At the end</th></tr>\s*<tr>\s*<td>(.*?)<div", page, re.S)
    firsts += re.findall(r"<h3>(<bdi>.*?) <span", page)[:1]
    return title in [" ".join(re.sub("<[^>]*>|\\d+ times", "", each).split()) for each in firsts]


def check_alarms(said, page, log, slots, is_latest):
    """Takes the sentences on alarms off the front."""
    active, cleared, stop = log.alarms(slots)

    def take(sentence):
        assert said.pop(0) == sentence

    def take_if(pattern):
        found = re.fullmatch(pattern, said[0])
        return found and said.pop(0) and found

    if active:
        verb = "were" if active[1:] else "was"
        take(f"At the end of this period, {plural(len(active), 'alarm')} {verb} active")
        lasts = ([e for e in own if e["change"] in ("raised", "acknowledged")][-1] for own in active)
        if unseen := sum(each["change"] == "raised" for each in lasts):
            take(f"{unseen} had not been acknowledged")
        doubts = [
            take_if(rf"(\d+) {x}")
            for x in ("had been shown to be false", "may be due only to missing readings")
        ]
        uncertain = sum(own[-1]["uncertain"] for own in active)
        disproved, doubtful = (int(each[1]) if each else 0 for each in doubts)
        assert doubtful <= uncertain <= doubtful + disproved and disproved == page.count("<strong>Disproved:")
        title, since = take_if(
            r"The gravest is (.*?)(?:, \(?(?:at x|\d+ of them).*)?, in alarm since (.*)"
        ).groups()
        assert first_row(page, title)
        rose = [own[0] for own in active if shown(slot_of(own[0]["time"])) == since]
        if re.fullmatch(r"S\d+", title):
            assert title in [each["sensor"] for each in rose if each["kind"] == "outlier"]
            if title in (furthest := log.furthest(slots)):
                take(f"It last lay {furthest[title]:.1f} times the threshold from the other readings")
            proved = (own[0]["sensor"] for own in active if not own[-1]["uncertain"] and own[0]["distance"])
            rivals = log.still_listed(slots).intersection(proved) if not disproved else ()
            assert all(furthest[name] <= furthest.get(title, 0) for name in rivals)
        elif limit := re.fullmatch(r"(\d+) sensors? of (\w+) (beyond|that passed) a limit", title):
            assert ("limit", limit[2]) in [(each["kind"], each["channel"]) for each in rose]
            beyond, count = len(log.beyond(slots, limit[2])), int(limit[1]) * (limit[3] == "beyond")
            assert count >= beyond if is_latest else count == beyond
        else:
            assert rose and not [own for own in active if own[0]["kind"] in ("outlier", "limit")]
    elif cleared:
        take("No alarm was active at the end of this period")
        take(f"{plural(cleared, 'alarm')} cleared during it")
    later = [each for each in log.open_alarms if each["round"] >= stop and slot_of(each["time"]) in slots]
    if not (active or cleared):
        take("No alarm rose in this period" if later else "There was no alarm in this period")
    if later:
        take(f"Its readings came late, and raised {plural(len(later), 'alarm')} after its end, still open")


@pytest.mark.parametrize("seed", range(SEEDS))
def test_each_sentence_of_the_opening_agrees_with_the_exported_tables(tmp_path, seed):
    story, draw = Overloads(seed, tmp_path, slow=False), random.Random(seed)
    with served(story.site, tmp_path) as cluster:
        url = f"{cluster.urls[0]}/api/alarms"
        for _ in story.play(cluster):
            if draw.random() < 0.02 and (names := [each["id"] for each in answered(url)["alarms"]]):
                http.post(f"{url}/acknowledge", json={"alarms": draw.sample(names, 1 + len(names) // 2)})
        answered(url)
        results = oddspan.Results(cluster.urls[0])
        log = Exported(results, story.sensors)
        whole = range(min(log.numbers), max(log.numbers) + 1)
        ends = (sorted(draw.choices(whole, k=2)) for _ in range(6))
        for slots in [whole, *(range(first, last + 1) for first, last in ends)]:
            page = report(results, START + slots.start * ROUND, START + slots.stop * ROUND - ROUND / 30_000)
            check_alarms(said := opening(page), page, log, slots, slots.stop == whole.stop)
            assert said == [*log.passed(slots), *log.service(slots)], slots
