"""The promises about what a fault may cost. These need to be told when each fault began and ended.

A fault is an object with `what`, `start` and `end` (Unix time, by the recorder's clock), and:

    stations, hosts   which ones were lost, by their place in the recorder's addresses and the cluster file
    restart           they were killed, and started again at `end`
    damaged           the stations whose disks were lost, spoilt or put back meanwhile
    in_part           the stations could still reach each other
    sensors           the roster numbers of a lone lost host's sensors
    whole_meshes      no other host's sensor needs that host
    backup            when the backup was begun from which the log was restored; in the first fault only
    free              it overlaps another fault, so nothing is promised about its cost
"""

from collections import defaultdict
from itertools import pairwise

import numpy as np

from harness.promises.pending import RANK
from harness.promises.truth import EXACT

FAILOVER_S = 5.0
REJOIN_ROUNDS = 30
"""A host has rejoined once a round covers `ENOUGH` of its sensors. The documents set no time for it."""
ENOUGH = 0.99
IN_FLIGHT_S = 2.0
"""What was saved just before a fault may reach a client this much later."""
WARMUP_ROUNDS = 20
MOST_OF_RAW = 0.2


class Outage:
    """The next fault that must cost coverage begins at `until_s`, and the next of any kind at `calm_s`."""

    def __init__(self, fault, history, truth, speed, until_s, calm_s):
        self.fault, self.history, self.truth, self.speed = fault, history, truth, speed
        self.start, self.end, self.until = fault["start"], fault["end"], until_s
        self.calm_s = calm_s
        self.pace_s = truth.round_seconds / speed
        self.before = history.newest_before(self.start)
        self.figures = {}

    def breaches(self):
        lost, hosts = len(self.fault.get("stations", ())), self.fault.get("hosts")
        left = self.history.stations - lost
        if self.fault.get("free"):
            return
        if lost and (left >= 2 or self.fault.get("in_part")):
            yield from self._failover()
        elif lost:
            yield from self._no_pair(left)
        if lost == 1 and not hosts:
            yield from self._one_not_exact()
        if not left and not hosts:
            yield from self._refused()
        if "sensors" in self.fault:
            yield from self._without_host()
        if hosts:
            yield from self._rejoin()
        if "sensors" in self.fault and not self.truth.eventful:
            yield from self._recover()
            yield from self._stay()

    def _served(self, start, end):
        return [number for number, t in sorted(self.history.first_s.items()) if start <= t <= end]

    def _began_s(self, number):
        """When a round began on the wall clock, judging by the promptest of those before the fault."""
        rounds = [self.history.rounds[n] for n in range(max(0, self.before - 2), self.before + 1)]
        return min(
            self.history.first_s[round["round"]]
            - (round["decided_after_s"] or self.truth.round_seconds) / self.speed
            + (number - round["round"]) * self.pace_s
            for round in rounds
        )

    def _longest_stop_s(self, start, end):
        """The longest time without a confirmed acknowledgement that begins between these times."""
        times = [start, *(ack["t"] for ack in self.history.confirmed if ack["t"] > start), np.inf]
        return max(after - before for before, after in pairwise(times) if before < end)

    def _failover(self):
        self.figures["stopped_s"] = stopped_s = self._longest_stop_s(self.start, self.end)
        self.figures["on_return_s"] = self._longest_stop_s(self.end, self.end + 3)
        if stopped_s > FAILOVER_S:
            yield "failover", f"nothing was confirmed for {stopped_s:.1f} s"
        for number in self._served(self.start, self.end + self.pace_s):
            late_s = self.history.first_s[number] - self._began_s(number + 1)
            if self.speed == 1 and late_s > FAILOVER_S:
                yield "failover", f"round {number} came {late_s:.1f} s after its deadline"

    def _one_not_exact(self):
        end = min(self.end + 2 * self.pace_s, self.until)
        rounds = [self.history.rounds[number] for number in self._served(self.start, end)]
        spoilt = [round["round"] for round in rounds if round["status"] not in EXACT]
        self.figures["not_exact"] = len(spoilt)
        self.figures["least_covered"] = min((round["covered"] for round in rounds), default=None)
        if len(spoilt) > 1:
            yield "failover", f"rounds {spoilt} are not exact"

    def _no_pair(self, left):
        start = self.start + IN_FLIGHT_S
        if self._served(start, self.end) or any(start < e["t"] < self.end for e in self.history.confirmed):
            yield "pair", "something was saved without a pair"
        resumed = [ack["t"] for ack in self.history.confirmed if ack["t"] > self.end]
        self.figures["resumed_s"] = min(resumed, default=np.inf) - self.end
        events = [event for event in self.history.events["pending"] if start < event["t"] < self.end]
        pending = {content for event in events for _, content in event["rounds"]}
        self.figures["pending"] = len({self.history.bodies[content]["round"] for content in pending})
        if left and self.end - self.start >= 3 * self.pace_s and not pending:
            yield "pending", "the survivor showed no pending round"
        for draft in map(self.history.bodies.get, sorted(pending)):
            saved = self.history.rounds.get(draft["round"])
            if not saved or RANK[saved["status"]] < RANK[draft["status"]]:
                yield "pending", f"round {draft['round']} was {draft['status']}, and not saved as that"

    def _refused(self):
        # Gateways keep a round's summaries until the next are in, so the last round may still be decided.
        passed = [
            round
            for number, round in self.history.rounds.items()
            if self._began_s(number) > self.start and self._began_s(number + 2) < self.end
        ]
        self.figures["refused"] = f"{sum(round['status'] == 'refused' for round in passed)}/{len(passed)}"
        # A paused station finds in its sockets what the gateways said, and may decide from that.
        if self.fault.get("restart") and (judged := [r["round"] for r in passed if r["status"] != "refused"]):
            yield "refused", f"rounds {judged} passed with no station up, and are not refused"

    def _reached(self, number):
        round = self.history.rounds[number]
        return self.truth.of(round).in_use & ~self.truth.mask(round["unreached"])

    def _own(self):
        return np.isin(np.arange(len(self.truth.names)), self.fault["sensors"])

    def _without_host(self):
        own = self._own()
        others = self._reached(self.before) & ~own
        begun = [n for n in self.history.rounds if self.start <= self._began_s(n + 1) and n > self.before]
        due = [number for number in begun if self._began_s(number + 1) < self.end]
        took_s = [self.history.first_s[number] - self._began_s(number) for number in due]
        self.figures["slowest_round_s"] = max(took_s, default=None)
        if self.speed == 1 and max(took_s, default=0) > self.pace_s:
            yield "host", f"a round was served {max(took_s):.1f} s after its readings"
        during = self._served(self.start + IN_FLIGHT_S, self.end)
        missed = ((self.truth.mask(self.history.rounds[n]["unreached"]) & ~own).sum() for n in during)
        self.figures["others_lacking"] = max(missed, default=None)
        # Simulated time stands still while no host at all is up.
        if not during and not own.all() and self.end - self.start - IN_FLIGHT_S >= 2 * self.pace_s:
            yield "host", "no round was served while it was away, not even a refused one"
        for count, number in enumerate(during):
            reached = self._reached(number)
            # The first may have been heard before the fault.
            if count and (reached & own).any():
                yield "host", f"round {number} covers {(reached & own).sum()} of the lost host's sensors"
            lacking = (others & ~reached & ~self.truth.mask(self.truth.control.get(number, ()))).sum()
            if self.fault.get("whole_meshes") and others.sum() - lacking < ENOUGH * others.sum():
                yield "host", f"round {number} lacks {lacking} sensors of other hosts"

    def _rejoin(self):
        own = self.fault.get("sensors", self.truth.in_use)
        shares = [self._reached(number)[own].mean() for number in self._served(self.end, self.until)]
        back = next((count for count, share in enumerate(shares, 1) if share >= ENOUGH), None)
        self.figures["rejoined_rounds"] = back or f"over {len(shares)}"
        later = self._served(self.end, self.until)[back:] if back else ()
        self.figures["least_covered_since"] = min(
            (self.history.rounds[n]["covered"] for n in later), default=None
        )
        if (back or len(shares) + 1) > REJOIN_ROUNDS:
            share = shares[REJOIN_ROUNDS - 1]
            yield "rejoin", f"{REJOIN_ROUNDS} rounds after the return, {share:.1%} of its sensors are reached"

    def _recover(self):
        """Where meshes are cut across hosts, the fault also cost others' sensors. They must return too."""
        had = self._reached(self.before)
        lacking = [(had & ~self._reached(number)).sum() for number in self._served(self.end, self.until)]
        back = next((count for count, n in enumerate(lacking, 1) if n <= (1 - ENOUGH) * had.sum()), None)
        self.figures["recovered_rounds"] = back or f"over {len(lacking)}"
        if (back or len(lacking) + 1) > REJOIN_ROUNDS:
            yield (
                "rejoin",
                f"{REJOIN_ROUNDS} rounds after the return, {lacking[REJOIN_ROUNDS - 1]} still lack",
            )

    def _stay(self):
        """tests/promises/README.md allows dozens of unreached sensors while a host is taken back in."""
        most = (1 - ENOUGH) * self.truth.in_use.sum()
        for number in self._served(self.end, self.calm_s):
            if number - 1 not in self.history.rounds:
                continue
            dropped = self._reached(number - 1) & ~self._reached(number)
            if self._began_s(number) > self.end:
                if dropped.sum() > most:
                    yield "stay", f"with no fault in force, round {number} lost {dropped.sum()} sensors"
            elif self._shows_the_return(number) and (others := (dropped & ~self._own()).sum()) > most:
                yield "stay", f"round {number}, in which it returned, lost {others} sensors of other hosts"

    def _shows_the_return(self, number):
        """On a cut mesh the loss itself costs others' sensors, so the round before must have borne that."""
        borne = self.fault.get("whole_meshes") or self._began_s(number - 1) > self.start
        return borne and self._began_s(number + 1) > self.end


def blinding(faults, history):
    return [f for f in faults if f.get("hosts") or len(f.get("stations", ())) == history.stations]


def steady_shares(faults, history, truth):
    """Each steady round's share of raw, by the hosts' own meters. Losing some stations is no excuse."""
    shares = defaultdict(dict)
    for event in history.events["health"]:
        for number, share in event["shares"]:
            shares[number][event["station"]] = share
    unsteady = [
        range(history.newest_before(f["start"]), history.newest_before(f["end"]) + REJOIN_ROUNDS)
        for f in blinding(faults, history)
    ]
    revised = (history.newest_before(proposal["t"]) for proposal in history.events["proposal"])
    unsteady += [range(number, number + REJOIN_ROUNDS) for number in revised]
    # A station that has just started may have heard from only some of the hosts.
    return {
        number: min(by_station.values())
        for number, by_station in sorted(shares.items())
        if number >= WARMUP_ROUNDS and not truth.eventful and not any(number in span for span in unsteady)
    }


def outages(faults, history, truth, speed):
    blinding_s = [fault["start"] for fault in blinding(faults, history)]
    for fault in sorted(faults, key=lambda fault: fault["start"]):
        until_s = min((t for t in blinding_s if t > fault["start"]), default=np.inf)
        calm_s = min((other["start"] for other in faults if other["start"] > fault["start"]), default=np.inf)
        yield Outage(fault, history, truth, speed, until_s, calm_s)
