"""Where a mesh's charge, bytes and lost readings go, in one process.

python -m benchmarks.ledger SITE                  all of its rounds, after 240 of warm-up
    --rounds N, --warmup N
    --every N                                     also print the tables so far, every N rounds

It checks no verdict.
"""

import argparse
from collections import Counter
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.ledger.accounts import Accounts
from benchmarks.ledger.losses import Losses
from benchmarks.tables import print_table
from harness.scenes import unreached
from oddspan.mesh.gateway.gateway import Gateway
from oddspan.mesh.sensor import Sensor
from oddspan.protocol import radio
from oddspan.protocol.life import years_of
from oddspan.sim import local
from oddspan.sim.meter import Meters
from oddspan.site.load import load_site

WORST, MIDDLE, DEAREST_ROUNDS = 20, 100, 8
REST = "sleep, sample"
_CELL_UC = radio.SEND_UC + radio.SEND_BYTE_UC + radio.RECEIVE_UC
"""A frame of one byte, and the confirmation that brings the time."""
_FULL_FRAME_UC = radio.SEND_UC + radio.AWAIT_ACK_UC + radio.RECEIVE_UC + radio.SEND_ACK_UC
_RELAYED_BYTE_UC = radio.SEND_BYTE_UC + radio.RECEIVE_BYTE_UC + _FULL_FRAME_UC / radio.MAX_PAYLOAD


class Shift:
    def __init__(self, start, sensors):
        self.start, self.rounds, self.escorts, self.sweeps = start, 0, 0, 0
        self.spent_uc = np.zeros(sensors)

    def add(self, spent_uc, routes):
        self.rounds, self.spent_uc = self.rounds + 1, self.spent_uc + spent_uc
        self.escorts += sum(bool(each.watches) for each in routes)
        self.sweeps += np.mean([each.sweeps for each in routes])

    def row(self, earlier):
        spent_uc, worn_uc = self.spent_uc / self.rounds, sum(each.spent_uc for each in earlier)
        rested = f"{spent_uc[np.argsort(worn_uc)[-WORST:]].mean():.0f}" if earlier else ""
        return {
            "shift from": self.start,
            "rounds": self.rounds,
            "escorts": f"{self.escorts / self.rounds:.0f}",
            "sweeps": f"{self.sweeps / self.rounds:.0f}",
            "median µC": f"{np.median(spent_uc):.0f}",
            f"its {WORST} worst": f"{np.sort(spent_uc)[-WORST:].mean():.0f}",
            f"the {WORST} worst before it": rested,
        }


class Ledger:
    def __init__(self, site, options):
        self.site, self.options = site, options
        self.accounts, self.losses = Accounts(), Losses()
        self.sensors, self.gateways = {}, {}
        self.rounds = self.lost = self.powered = self.raw_bytes = 0
        """Since the warm-up."""
        self._powers, self._decisions = [], {}
        self._raw_bytes = site.raw_bytes(np.arange(site.sensors))
        self._rest_uc, self._metered_uc, self._trunk_rounds = np.zeros((3, site.sensors))
        self.shifts = {}
        """By the schedule that most sensors follow."""

    def play(self):
        with ExitStack() as stack:
            for each in self._patches():
                stack.enter_context(each)
            local.play(self.site, rounds=self.options.rounds, on_decision=self._decided)
        self.show()

    def _patches(self):
        def metering(run, nodes, note):
            def running(firmware, slot):
                nodes[node := firmware.link.node] = firmware
                return self.accounts.metered(
                    run(firmware, slot), node, nodes is self.gateways, partial(note, firmware), firmware
                )

            return running

        def _collect(sensor, *arguments, collect=Sensor._collect):
            outcome = yield from collect(sensor, *arguments)
            self.losses.note_collected(sensor)
            return outcome

        def opening(meters, powered, open_round=Meters.open_round):
            open_round(meters, powered)
            self._powers.append(powered.copy())

        def closing(meters, charges, close_round=Meters.close_round):
            close_round(meters, charges)
            self._close(meters)

        yield patch.object(Sensor, "run", metering(Sensor.run, self.sensors, self.losses.note_sensor))
        yield patch.object(Gateway, "run", metering(Gateway.run, self.gateways, self.losses.note_gateway))
        yield patch.object(Sensor, "_is_quiet", lambda *_: False)  # A doze has several purposes.
        yield patch.object(Sensor, "_collect", _collect)
        yield patch.object(Meters, "open_round", opening)
        yield patch.object(Meters, "close_round", closing)

    def _decided(self, decision):
        self._decisions[decision.round] = decision

    def _close(self, meters):
        number, options = len(self._powers), self.options
        for decided in [each for each in self._decisions if each + 1 < number]:
            self._judge(self._decisions.pop(decided))
        if number <= options.warmup:
            self.accounts.clear()
        else:
            radio_uc, total_uc = meters.last_round()
            self.rounds += 1
            self._rest_uc += total_uc - radio_uc
            self._metered_uc += total_uc
            self._trunk_rounds[[node for node, each in self.sensors.items() if each.held.route.role]] += 1
            routes = [each.held.route for each in self.sensors.values()]
            schedule = Counter(each.schedule for each in routes).most_common(1)[0][0]
            self.shifts.setdefault(schedule, Shift(number - 1, self.site.sensors)).add(total_uc, routes)
            if options.every and not self.rounds % options.every and number < options.rounds:
                self.show()

    def _judge(self, decision):
        number, exact = decision.round, decision.status in ("complete", "partial")
        powered, covered = self._powers[number] & self._powers[number + 1], np.full(self.site.sensors, exact)
        covered[list(unreached(decision))] = False
        lost = np.flatnonzero(powered & ~covered).tolist()
        self.losses.close(number, lost, exact)
        if number < self.options.warmup:
            del self.losses.fates[number]
        else:
            self.lost, self.powered = self.lost + len(lost), self.powered + int(powered.sum())
            self.raw_bytes += self._raw_bytes[covered].sum()

    def charges_uc(self):
        """By purpose: each sensor's, a round."""
        table = {REST: self._rest_uc.copy()}
        for node in self.sensors:
            for purpose, charge_uc in self.accounts.charge_uc[node].items():
                table.setdefault(purpose, np.zeros(self.site.sensors))[node] += charge_uc
        return {name: table[name] / self.rounds for name in (REST, *sorted(table.keys() - {REST}))}

    def _roofline_uc(self, ring, rest_uc):
        """The dearest leaf, or the gateways' neighbours if they share today's summaries in full frames."""
        leaf, shared = {REST: rest_uc.max(), "own cell": _CELL_UC}, {REST: rest_uc[ring].mean()}
        shared["own cell"] = _CELL_UC
        for name in "standing pass", "calls":
            shared[name] = self.accounts.heard_bytes[name] / self.rounds * _RELAYED_BYTE_UC / len(ring)
        return max(leaf, shared, key=lambda each: sum(each.values()))

    def show(self):
        charges, air_bytes, fates = self.charges_uc(), self.accounts.air_bytes, self.losses.fates
        graphs, total = [each.shifts.graph for each in self.gateways.values()], sum(charges.values())
        ring = [node for graph in graphs for node in graph.neighbours(graph.root)]
        order, roofline = np.argsort(-total), self._roofline_uc(ring, charges[REST])
        groups = {"worst": order[:1], f"{WORST} worst": order[:WORST], f"ring of {len(ring)}": ring}
        groups["median"] = order[max(0, len(order) - MIDDLE) // 2 :][:MIDDLE]
        raw_bytes = self.raw_bytes / max(1, len(fates)) * self.rounds or np.nan
        print(
            f"## {self.rounds} rounds: {years_of(total.max(), self.site):.2f} years"
            f" (roofline {years_of(sum(roofline.values()), self.site):.1f}),"
            f" {WORST} worst {total[order[:WORST]].mean():.0f} µC,"
            f" coverage {1 - self.lost / max(1, self.powered):.5f},"
            f" {air_bytes.total() / raw_bytes:.1%} of raw\n"
        )
        roofline["all"], air_bytes = sum(roofline.values()), air_bytes + Counter(all=air_bytes.total())
        print_table(
            [
                {"µC a round": f"{name:24}"}
                | {group: f"{spent[nodes].mean():5.0f}" for group, nodes in groups.items()}
                | {
                    "roofline": f"{roofline.get(name, 0):5.0f}",
                    "of raw": f"{air_bytes[name] / raw_bytes:6.2%}",
                }
                for name, spent in (
                    charges | {"all": total, "by the meters": self._metered_uc / self.rounds}
                ).items()
                if spent[order[:WORST]].mean() >= 0.5 or air_bytes[name] > raw_bytes / 10_000
            ]
        )
        shifts = list(self.shifts.values())
        print_table([each.row(shifts[:at]) for at, each in enumerate(shifts)])
        links = {node: len(each.held.links.neighbours) for node, each in self.sensors.items()}
        print_table(
            [
                {
                    "sensor": f"{node:5}{' ring' * (node in ring):5}",
                    "links": f"{links.get(node, 0):3}",
                    "on the trunk": f"{self._trunk_rounds[node] / self.rounds:4.0%}",
                    "µC": f"{total[node]:5.0f}",
                    "most for": ", ".join(
                        f"{name} {charges[name][node]:.0f}"
                        for name in sorted(charges, key=lambda name: -charges[name][node])[:5]
                    ),
                }
                for node in order[:WORST].tolist()
            ]
        )
        if lost := sum(fates.values(), Counter()):
            print_table(
                [{"lost": name, "a round": f"{count / len(fates):.2f}"} for name, count in lost.most_common()]
            )
            dearest = sorted(fates, key=lambda number: -fates[number].total())[:DEAREST_ROUNDS]
            print_table(
                [{"round": each, "lost": dict(fates[each].most_common())} for each in dearest if fates[each]]
            )


def options_of(argv=None):
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("site", type=lambda folder: load_site(Path(folder)))
    parser.add_argument("--warmup", type=int, default=240)
    for name in "--rounds", "--every":
        parser.add_argument(name, type=int)
    options = parser.parse_args(argv)
    options.rounds = options.rounds or options.site.rounds
    if not 0 <= options.warmup < options.rounds:
        parser.error("the warm-up must be shorter than the run")
    return options


if __name__ == "__main__":
    chosen = options_of()
    Ledger(chosen.site, chosen).play()
