"""Seeded trials of a site with two sides. Each side must alarm just as a site that has only that side does.

Both sides get damage, overloads, gaps, late verdicts and an operator. Their verdicts reach one log in any
order, with long outages of either, while the station restarts. The sites to compare with have no fed channel.

    python -m harness.side_trials FIRST_SEED SEEDS
"""

import sys
from itertools import count
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

import numpy as np
from msgspec import msgpack, structs

from harness.sites import edit_site, write_site
from harness.web.fake import START, FakeBackend, Log
from oddspan.alarms.findings import as_notes
from oddspan.alarms.notes import Act
from oddspan.feed.judge import CentralJudge
from oddspan.history import index
from oddspan.log.decision import members, refused
from oddspan.site.load import load_site

QUERY = {"k": 2, "threshold": 50, "high": 1000, "high_high": 1500}
PER_SIDE = 9
START_MS = 1000 * int(START.timestamp())
STEP_S = {False: 30, True: 120}


def two_sided(folder, more=""):
    """S0, S2 and so on are on the mesh, and the odd ones are fed."""
    sensors, channels = 2 * PER_SIDE, {"mesh": QUERY, "pier": QUERY | {"fed": True}}
    write_site(
        folder, np.zeros((1, sensors)), [(n, sensors) for n in range(0, sensors, 2)], channels=channels
    )
    with (folder / "site.toml").open("a") as file:
        file.write(f"[feed]\nround_seconds = {STEP_S[True]}\n{more}")
    return load_site(folder)


def _alone(whole, fed, folder):
    def own(rows):
        return rows[fed::2]

    edit_site(whole.folder, folder, sensors=own)
    (folder / "links.csv").unlink()
    query = "".join(f"{key} = {value}\n" for key, value in QUERY.items())
    name = "pier" if fed else "mesh"
    (folder / "site.toml").write_text(
        f"round_seconds = {STEP_S[fed]}\n[channels.{name}]\nresolution = 1\n{query}"
    )
    return load_site(folder, need_readings=False)


def verdict(site, fed, tick, values, unreached=(), in_turn=True):
    """`values` and `unreached` go by the side's own sensors. Without values it is a refusal."""
    side = site.side(fed) if site.has_sides else site
    own = np.flatnonzero(side.measures(np.arange(site.sensors)))
    if values is None:
        made = structs.replace(refused(tick, "none", 0, len(site.channels)), unreached=side.roster)
    else:
        steps, lacking, judge = (
            np.full(site.sensors, np.nan),
            np.zeros(site.sensors, bool),
            CentralJudge(side),
        )
        lacking[own[list(unreached)]] = True
        steps[own] = values
        steps[lacking] = np.nan
        made = judge.decision(tick, steps, judge.distances(steps[None])[0], None if fed else (), lacking)
    beside = fed and site.has_sides
    return structs.replace(
        made,
        **{"time_ms": START_MS + 1000 * STEP_S[fed] * tick, "decided_slot": 0 if fed else 900},
        **{"fed": beside, "in_turn": beside and in_turn, "clock": 7 * beside, "revision": site.revision},
    )


def _script(dice, rounds):
    """One side's steps in their order: ("round" or "late", tick, values, unreached), and actions."""
    values = dice.normal(600, 5, (rounds, PER_SIDE)).round()
    gone, down = np.zeros(values.shape, bool), np.zeros(rounds, bool)

    def spell():
        return slice(first := dice.integers(rounds), first + dice.choice([2, 6, 15, 40]))

    for _ in range(8):
        values[spell(), dice.integers(PER_SIDE)] += dice.choice([-200, 90, 500, 1200, np.nan])
    for _ in range(3):
        gone[spell(), dice.choice(PER_SIDE, dice.integers(1, 4))] = True
    down[spell()] = dice.random() < 0.6
    steps = []
    for tick, row in enumerate(values):
        steps.append((tick, ("round", tick, None if down[tick] else row, np.flatnonzero(gone[tick]))))
        if (down[tick] or gone[tick].any()) and dice.random() < 0.3:
            steps.append((tick + dice.uniform(0, 20), ("late", tick, row, ())))
        if dice.random() < 0.12:
            steps.append((tick + 0.5, (dice.choice(["acknowledge", "reset"]),)))
    return [step for _, step in sorted(steps, key=lambda each: each[0])]


class _Station:
    def __init__(self, site):
        self.log, self._nonces = Log(site), count()
        self.restart()

    def restart(self):
        self.index = index.AlarmIndex(None, lambda: self.log.history)

    def settle(self):
        log = self.log
        while self.index.taken != (log.tip.rounds, log.tip.notes) or self.index.owes:
            while self.index.taken != (log.tip.rounds, log.tip.notes):
                self.index.advance(FakeBackend(log), log.tip.rounds, log.tip.notes)
            for note in as_notes(self.index.owed()) if self.index.owes else ():
                log.save_note(note)

    def is_of(self, fed, rise):
        return bool(self.log.site.is_fed([rise.sensors[0][0]])[0]) == (fed and self.log.site.has_sides)

    def take(self, fed, step):
        log, (what, *rest) = self.log, step
        if rest:
            made = verdict(log.site, fed, *rest, in_turn=what == "round")
            (log.save if what == "round" and not made.fed else log.save_late)(made)
            return
        self.settle()
        alarms = [
            each.alarm for each in self.index.listed(None, 0, 1000) if self.is_of(fed, each.alarm.origin)
        ]
        chosen = [
            each for each in alarms if (each.resettable if what == "reset" else each.state != "standing")
        ]
        for alarm in sorted(chosen, key=lambda each: (each.origin.alarm.kind, each.origin.sensors)):
            seen = {"seen_round": max(log.tip.rounds - 1, 0), "seen_notes": log.tip.notes}
            act = Act(
                next(self._nonces).to_bytes(4), (alarm.id,), "", "", reset=bool(what == "reset"), **seen
            )
            log.save_note(msgpack.encode(act))

    def story(self, fed):
        """Its events of that side, without ids and rounds' numbers."""
        self.settle()
        names, found = self.log.site.names, []
        for event in (each.event for each in self.index.events(0, 10**6)):
            if self.is_of(fed, rise := event.rise):
                time_ms = rise.time_ms if rise.late else event.time_ms
                time_ms = time_ms or START_MS + 1000 * STEP_S[fed] * event.round
                is_dated = event.change in ("raised", "cleared") and event.act is None
                sensors, reading = (
                    [names[n] for n in members(rise.sensors)],
                    rise.reading and rise.reading[1:],
                )
                found.append(
                    (
                        event.change,
                        rise.alarm.kind,
                        sensors,
                        reading,
                        rise.severity,
                        rise.late,
                        is_dated and time_ms,
                    )
                )
        return found


def trial(seed, folder, rounds=120):
    """For each side, the events beside the other side, and those that it has alone."""
    dice, whole = np.random.default_rng(seed), two_sided(folder / "whole")
    scripts = {fed: _script(dice, rounds) for fed in (False, True)}
    with patch.object(index, "CHECKPOINT_ROUNDS", 17):
        both, left = _Station(whole), {fed: steps[::-1] for fed, steps in scripts.items()}
        while any(left.values()):
            fed = bool(dice.integers(2))
            for _ in range(min(dice.choice([1, 1, 3, 60]), len(left[fed]))):
                both.take(fed, left[fed].pop())
            if dice.random() < 0.3:
                both.settle()
                both.restart()
        alone = {fed: _Station(_alone(whole, fed, folder / f"alone-{fed}")) for fed in scripts}
        for fed, steps in scripts.items():
            for step in steps:
                alone[fed].take(fed, step)
        return [(both.story(fed), alone[fed].story(fed)) for fed in scripts]


def main():
    first, seeds = map(int, sys.argv[1:])
    failed = events = 0
    for seed in range(first, first + seeds):
        with TemporaryDirectory() as folder:
            stories = trial(seed, Path(folder))
        events += sum(len(alone) for _, alone in stories)
        for name, (beside, alone) in zip(("mesh", "fed"), stories, strict=True):
            if beside != alone:
                failed += 1
                at = next(n for n in count() if beside[n : n + 1] != alone[n : n + 1])
                print(f"seed {seed}, {name}: {beside[at : at + 2]}\n  but alone: {alone[at : at + 2]}")
    print(f"{failed} sides differ in {seeds} seeds, with {events:,} events")
    sys.exit(bool(failed))


if __name__ == "__main__":
    main()
