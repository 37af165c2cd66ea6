"""Where a round's time goes in one mesh, by the radio's clock, from the reading to the verdict.

    python -m benchmarks.timing.mesh SITE [--rounds 300] [--warmup 240]

A sensor has finished a phase with the last frame that it sends or hears in it. Two limits stand beside that:

- No protocol is faster than the furthest sensor's way to the gateway, at one try a slot, with the summary's
  frames following one another.
- These very frames could be no faster than their longest chain, in which each waits only for the frames
  that its sender and its hearers had before it.
"""

import argparse
from collections import defaultdict
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.tables import print_table
from benchmarks.timing.spread import phase_rows
from oddspan.mesh.gateway.collector import Collector
from oddspan.mesh.gateway.gateway import Gateway
from oddspan.protocol.radio import MAX_PAYLOAD, SLOTS_PER_SECOND
from oddspan.sim import local, trace
from oddspan.site.links import search
from oddspan.site.load import load_site


def chain_slots(frames, gateway):
    """`frames` are rows of the trace."""
    free, rows = defaultdict(int), frames[["slot", "node", "action", "peer"]].tolist()
    hearers = defaultdict(list)
    for slot, node, action, peer in rows:
        if action != trace.SEND:
            hearers[slot, peer].append(node)
    for slot, node, action, _ in rows:
        if action == trace.SEND:
            party = node, *hearers[slot, node]
            free.update(dict.fromkeys(party, 1 + max(free[each] for each in party)))
    return free[gateway]


def furthest_slots(site):
    """By the survey: the tries that the best way from the furthest sensor needs."""
    links = site.links(np.arange(site.sensors + 1))
    links = links.where(links.loss < 1)
    tries = search(links, 1 / (1 - links.loss), site.sensors + 1, np.array([site.sensors]))[0]
    return tries[np.isfinite(tries)].max()


class Stopwatch:
    def __init__(self, site, warmup):
        self._site, self._warmup = site, warmup
        self._answers, self._decisions = defaultdict(list), {}
        self._heard = defaultdict(dict)
        """By round and sensor: the slot in which the gateway first had it."""
        self._traces = {}
        self._timetable = None

    def play(self, rounds):
        def unpacking(collector, messages, unpack=Collector._unpack):
            link = collector._link
            unpack(collector, messages)
            if link.round >= self._warmup:
                labels = (each.label for each in collector.cargo.reports)
                counted = filter(None, map(collector.aggregators.contributors, labels))
                sensors = set(collector._kinds.sensors(collector.cargo.values))
                for sensor in sensors.union(*(each.sensors for each in counted)):
                    self._heard[link.round].setdefault(sensor, link.now)

        def telling(gateway, answer, tell=Gateway._tell):
            self._timetable = gateway.link.timetable
            self._answers[answer.round].append(answer)
            return tell(gateway, answer)

        def keep(number, rows):
            if number >= self._warmup:
                self._traces[number] = rows

        with (
            patch.object(Collector, "_unpack", unpacking),
            patch.object(Gateway, "_tell", telling),
            patch.object(local, "Trace", lambda _: trace.Trace(keep)),
            patch.object(
                local.MeterTotals, "of", lambda *each, of=local.MeterTotals.of: of(*each[:2], None, *each[3:])
            ),
        ):
            played = local.play(self._site, rounds=rounds, trace=True, warmup=self._warmup)
        self._decisions = {each.round: each for each in played.decisions if each.round in self._traces}

    def _spans(self, number):
        """The slots of each phase that the verdict waits for."""
        timetable, first = self._timetable, self._answers[number][0]
        decided = self._decisions[number].decided_slot
        return {
            "cells": range(timetable.backups.start),
            "backups": range(timetable.backups.start, timetable.backups.stop),
            "standing pass": range(timetable.backups.stop, min(first.slot, timetable.trunk_end)),
            "fallback": range(timetable.trunk_end, first.slot),
            "calls": range(first.slot, decided if len(self._answers[number]) > 1 else 0),
        }

    def _phases(self, number):
        rows, times = self._traces[number], {}
        frames = rows[(rows["payload"] != trace.NONE) & (rows["node"] < self._site.sensors)]
        for name, span in self._spans(number).items():
            own = frames[(span.start <= frames["slot"]) & (frames["slot"] < span.stop)]
            times[name] = list(dict(own[["node", "slot"]].tolist()).values())
        times["the gateway has a reading"] = list(self._heard[number].values())
        times["its first Answer"] = [self._answers[number][0].slot]
        times["the decision"] = [self._decisions[number].decided_slot]
        return {name: np.array(slots) / SLOTS_PER_SECOND for name, slots in times.items()}

    def _why_last(self, number):
        answers, last = self._answers[number], max(self._heard[number].values(), default=0)
        if len(answers[-1].queries) > 1:
            return "the plan left a doubt: a call"
        if len(answers) > 1:
            return "a branch was late or lost"
        if answers[0].slot <= self._timetable.trunk_end:
            return "nobody: the timetable's standing pass"
        if answers[0].slot - last <= self._timetable.beat:
            return "a few readings came by the fallback"
        return (
            "it awaited a missing sensor in vain" if answers[0].missing else "it awaited the time for calls"
        )

    def _uses(self, number):
        """The shares of all sensors' slots, until the gateway has 90% of the readings."""
        until = int(np.quantile(list(self._heard[number].values()), 0.9))
        rows = self._traces[number]
        rows = rows[(rows["slot"] < until) & (rows["node"] < self._site.sensors)]
        sent, idle = rows["action"] == trace.SEND, rows["payload"] == trace.NONE
        counts = np.array([sent.sum(), (~sent & ~idle).sum(), idle.sum()])
        busiest = np.bincount(rows["node"]).max() / until
        return *counts / (until * self._site.sensors), busiest

    def _chain_s(self, number):
        rows, until = self._traces[number], self._decisions[number].decided_slot
        frames = rows[(rows["payload"] != trace.NONE) & (rows["slot"] < until)]
        return chain_slots(frames, self._site.sensors) / SLOTS_PER_SECOND

    def show(self):
        numbers = [each for each in self._decisions if self._heard[each] and self._answers[each]]
        print_table(phase_rows([self._phases(each) for each in numbers]))
        sending, hearing, idle, busiest = np.mean([self._uses(each) for each in numbers], axis=0)
        shares = {"sending": sending, "receiving": hearing, "listening in vain": idle}
        shares |= {"asleep until its slot": 1 - sum(shares.values()), "the busiest radio is on": busiest}
        print_table([{name: f"{share:.2%}" for name, share in shares.items()}])
        decided_s, waits = [], defaultdict(list)
        for each in numbers:
            decided_s.append(self._decisions[each].decided_slot / SLOTS_PER_SECOND)
            waits[self._why_last(each)].append(decided_s[-1])
        print_table(
            [
                {"the verdict waited for": cause, "rounds": len(own), "decided": f"{np.median(own):.2f}"}
                for cause, own in sorted(waits.items(), key=lambda each: -len(each[1]))
            ]
        )
        summary_bytes = np.median([sum(map(len, self._answers[each][-1].summaries)) for each in numbers])
        least_s = (furthest_slots(self._site) + summary_bytes // MAX_PAYLOAD) / SLOTS_PER_SECOND
        chain_s = np.median([self._chain_s(each) for each in numbers])
        print(
            "Decided after {:.2f} s (median) and {:.2f} s (99%).".format(*np.quantile(decided_s, [0.5, 0.99]))
        )
        print(f"These frames' longest chain takes {chain_s:.2f} s, and no protocol under {least_s:.2f} s.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("site", type=lambda folder: load_site(Path(folder)), help="with one gateway")
    parser.add_argument("--rounds", type=int, default=300)
    parser.add_argument("--warmup", type=int, default=240)
    options = parser.parse_args()
    if options.site.gateways != 1 or not 0 <= options.warmup < options.rounds:
        parser.error("the site must have one gateway, and the warm-up must be shorter than the run")
    stopwatch = Stopwatch(options.site, options.warmup)
    stopwatch.play(options.rounds)
    stopwatch.show()
