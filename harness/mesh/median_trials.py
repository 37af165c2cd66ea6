"""Days of a small mesh under seeded faults, with every median held against the readings.

Sensors reboot, die for a while and lose their links, gateways are off for up to three days, and revisions
put in new gauges. `check` holds the medians that came by radio against three promises:

1. None is wrong, and none mixes two gauges or bears the revision of another.
2. A sensor has a median for every block in which neither it nor its gauge was touched.
3. Each arrives within two days of its block, or of the last fault if that came later.
"""

import random
from collections import Counter
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from unittest.mock import patch

from harness.medians import FOUR_HOURS_S, rows_in, standing, weathered_site
from harness.scenes import event, power
from harness.sites import edit_site, with_cells
from oddspan.sim.local import play
from oddspan.sim.medians import SiteMedians
from oddspan.site.load import load_site

ROUND_S = 120
DAY = 86400 // ROUND_S
BLOCK = FOUR_HOURS_S // ROUND_S


@dataclass
class MedianOutcome:
    taken: int
    late: list
    """The sensors and blocks that did not come by radio in time."""
    gaps: Counter
    untouched_gaps: list
    worst_delay_h: float
    repeats: int


class MedianTrial:
    def __init__(self, folder, seed, stormy_days=2, outage_days=None, sensors=None):
        self.seed, rng = seed, random.Random(f"medians {seed}")
        sensors, gateways = sensors or rng.randint(8, 20), rng.choice([1, 1, 2])
        outage_days = rng.choice([0, 0, 1, 3]) if outage_days is None else outage_days
        self.calm = round((stormy_days + outage_days) * DAY)
        """The first round after all faults."""
        start = datetime(2026, 3, 1, tzinfo=UTC) + timedelta(seconds=rng.randrange(86400))
        self.site, self.truth = weathered_site(
            folder,
            sensors,
            self.calm + 2 * DAY,
            start=start,
            interval_s=ROUND_S,
            seed=seed,
            shape=rng.choice(["strip", "disc", "chain"]),
            gateways=gateways,
            loss=rng.choice([0.02, 0.1, 0.2]),
            round_seconds=ROUND_S,
        )
        self.block_of = {number: block for block, rounds in self.truth.rounds.items() for number in rounds}
        self.events, self.touched = [], set()
        self._draw_faults(rng, outage_days)
        self.gauges = [(0, [(0, 1)] * sensors)]
        """From each revision's first round, every sensor's zero and resolution."""
        self._draw_revisions(rng, folder)

    def _touch(self, sensors, first, stop):
        blocks = range(self.block_of[first], self.block_of[min(stop, len(self.block_of) - 1)] + 1)
        self.touched |= {(sensor, block) for sensor in sensors for block in blocks}

    def _switch_off(self, rng, nodes, first, rounds):
        stop = min(first + rounds, self.calm - 1)
        self.events += power(self.site, nodes, first, rng.uniform(0, 50), "off")
        self.events += power(self.site, nodes, stop, rng.uniform(50, 119), "on")
        return stop

    def _draw_faults(self, rng, outage_days):
        site, sensors = self.site, range(self.site.sensors)
        gateways = range(site.sensors, site.sensors + site.gateways)
        links = [*zip(*(each.tolist() for each in site.links(sensors)[:3]), strict=True)]
        self.outage = range(0)
        if outage_days:
            first = rng.randrange(1, self.calm - round(outage_days * DAY))
            self.outage = range(first, self._switch_off(rng, gateways, first, round(outage_days * DAY)))
        for _ in range(rng.randint(4, 12)):
            first, rounds = rng.randrange(1, self.calm - 1), rng.choice([0, 1, 5, 40, 300])
            kind, sensor = rng.choice(["sensor", "sensor", "gateway", "links", "storm"]), rng.choice(sensors)
            if kind == "sensor":
                stop = self._switch_off(rng, [sensor], first, rounds)
                # It finds the time again only by a gateway's beacons.
                self._touch([sensor], first, stop + BLOCK)
            elif kind == "gateway" and not (
                self.outage and self.outage.start - rounds <= first <= self.outage.stop
            ):
                self._switch_off(rng, [rng.choice(gateways)], first, rounds)
            elif kind in ("links", "storm"):
                for a, b, loss in (each for each in links if kind == "storm" or sensor in each[:2]):
                    self.events.append(
                        event(site, first, 0, "link_loss", a, b, 0.6 if kind == "storm" else 1)
                    )
                    self.events.append(
                        event(site, min(first + rounds, self.calm - 1), 60, "link_loss", a, b, loss)
                    )

    def _draw_revisions(self, rng, folder):
        source, gauges = folder, self.gauges[0][1]
        for first in sorted(rng.sample(range(1, self.calm - 1), rng.randint(0, 3))):
            kind, toml, step = rng.choice(["gauge", "gauge", "resolution", "battery"]), {}, gauges[0][1]
            if kind == "gauge":
                chosen = rng.sample(range(len(gauges)), 3)
                gauges = [(zero + 50 * (sensor in chosen), step) for sensor, (zero, _) in enumerate(gauges)]
            elif kind == "resolution":
                toml, gauges = (
                    {f"resolution = {step}": f"resolution = {step / 2}"},
                    [(z, step / 2) for z, _ in gauges],
                )
            elif "[battery]" not in (source / "site.toml").read_text():
                toml = {"[channels": "[battery]\ncapacity_mah = 2400\n[channels"}
            else:
                continue
            zeros = with_cells("zero", **{f"S{sensor}": zero for sensor, (zero, _) in enumerate(gauges)})
            source = edit_site(source, folder / "revisions" / str(first), toml=toml, sensors=zeros)
            self.gauges.append((first, gauges))
        self.site = load_site(folder)

    def _gauge(self, sensor, number):
        return next(gauges[sensor] for first, gauges in reversed(self.gauges) if first <= number)

    def play(self):
        """Checks the first promise."""
        arrivals, take = {}, SiteMedians.take

        def noted(medians, message):
            known, told = len(medians._host.rows), take(medians, message)
            for row in medians._host.rows[known:]:
                arrivals.setdefault((row.sensor, row.block), []).append(message.round)
            return told

        with patch.object(SiteMedians, "take", noted):
            rows = rows_in(play(self.site, seed=self.seed, events=self.events).medians)
        for row in rows:
            gauges = {self._gauge(row.sensor, number) for number in self.truth.rounds[row.block]}
            assert row.value is None or gauges == {self.gauges[row.revision][1][row.sensor]}, row
            self.truth.check(row, self.gauges[row.revision][1][row.sensor][1])
        return self._outcome(standing(rows), arrivals)

    def _outcome(self, kept, arrivals):
        end, delays, late, untouched = len(self.block_of) - 1, [0], [], []
        for sensor in range(self.site.sensors):
            for block, rounds in self.truth.rounds.items():
                row, since = kept.get((sensor, block)), max(rounds[-1], self.calm - 1)
                if row is None or row.value is None:
                    if not self._is_excused(sensor, block, row):
                        untouched.append((sensor, block, row and row.gap.name))
                    continue
                came = min(arrivals.get((sensor, block), [end + 1]))
                delays.append(min(came, end) - since)
                if came > since + 2 * DAY <= end:
                    late.append((sensor, block))
        gaps = Counter(row.gap.name for row in kept.values() if row.gap)
        repeats = sum(len(each) - 1 for each in arrivals.values())
        return MedianOutcome(len(delays) - 1, late, gaps, untouched, max(delays) * ROUND_S / 3600, repeats)

    def _is_excused(self, sensor, block, row):
        """A sensor may hear of a revision, or find the time after a reboot, only once the faults are over."""
        if row is None:
            return False
        rounds = self.truth.rounds[block]
        if row.gap.name == "REVISED":
            is_cut = len({self._gauge(sensor, max(0, each)) for each in (rounds[0] - 1, *rounds)}) > 1
            has_other_steps = self._gauge(sensor, 0)[1] != self._gauge(sensor, rounds[-1])[1]
            return is_cut or (has_other_steps and rounds[0] < self.calm + BLOCK)
        was_off = any((sensor, earlier) in self.touched for earlier in range(self.block_of[0], block + 1))
        return row.gap.name == "NO_READING" or (was_off and rounds[0] < self.calm + BLOCK)
