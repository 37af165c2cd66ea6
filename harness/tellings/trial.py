"""A truth is told plainly, and then in a mix of ways. Each telling must give the figures of `expected.py`.

This extends `side_trials.py` from the alarms to all that a station serves. Only `may_differ` excuses a row.
"""

import traceback
from contextlib import closing
from functools import lru_cache
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple
from unittest.mock import patch

from harness.tellings.bounds import bounds_for
from harness.tellings.expected import Expected
from harness.tellings.served import Served
from harness.tellings.stage import LOOK_S
from harness.tellings.telling import Telling
from harness.tellings.truth import TRAITS, Truth, dice_for
from harness.tellings.ways import LATE, RESTORES, WAYS, drawn_ways
from oddspan.api.watch import StatusWatch

PATIENT_LOOKS = 100
SHOWN_ROWS = 4
AVAILABILITY = "report's availability"
OWN_DRIFTS = "pages for a sensor's own drift"
COME_LATE = {*LATE, "leap"}
"""The ways that give late verdicts."""


class Case(NamedTuple):
    seed: int
    features: frozenset
    """Traits of the truth, and ways of telling it."""

    @classmethod
    def drawn(cls, seed):
        dice = dice_for(seed, "features")
        shares = dict.fromkeys(TRAITS, 0.25) | {"damage": 0.9, "overloads": 0.9, "drift": 0.5, "outages": 0.6}
        traits = {each for each, share in shares.items() if dice.random() < share}
        return cls(seed, frozenset(traits | drawn_ways(dice)))

    def __str__(self):
        return (
            f"--first {self.seed} --seeds 1 --only {','.join(x for x in TRAITS | WAYS if x in self.features)}"
        )


class Difference(NamedTuple):
    ways: frozenset
    figure: str
    detail: str

    def __str__(self):
        told = f"with {', '.join(each for each in WAYS if each in self.ways)}" if self.ways else "plainly"
        return f"told {told}, the {self.figure} {self.detail}"


def may_differ(figure, row, telling, served, wanted):
    """Whether the manual lets that row be lacking or extra. The figures are those of one moment."""
    ways = telling.ways
    if figure == AVAILABILITY:  # A report says that it does not count the time before the log's first round.
        return row[0].start < telling.script.first_timely
    if figure == "answers on what is back":  # It is unknown if a revision may hide the damage.
        return bool(ways & {"rename", "respell", "recalibrate"}) and (*row[:2], "unknown") in served[figure]
    if figure == "gaps" and row[1] < telling.script.first_timely:  # A block without rounds has none.
        block = slice(row[1], row[1] + telling.truth.block_rounds)
        if not any(is_on[block].any() for is_on in telling.truth.is_on.values()):
            return True
    if figure == OWN_DRIFTS:  # A page names the other sensors of its alarm too, which "pages" compares.
        return row in served[figure]
    is_lacking_drift = figure in ("pages", "rises") and row[0] == "drift" and row in wanted[figure]
    is_parted = ways & {"small_bounds", *COME_LATE}
    if is_parted and is_lacking_drift and any(each[0] == "drift" for each in served[figure]):
        # A day's drifts make several alarms, and only one whose sensor doubles rises again.
        if figure == "pages":
            return row not in wanted[OWN_DRIFTS]
        if row[:3] not in wanted["alarms' times"] and any(x[::2] == row[::2] for x in served[figure]):
            return True
    if ways & COME_LATE:
        if figure in ("absences", "rises"):  # Such a sensor is unreached, and its pages wait for its records.
            return True
        if figure == "alarms' times":  # Later records may have raised the alarm before the first ones came.
            true, shown = ({x[:2]: x[2] for x in each[figure]}.get(row[:2]) for each in (wanted, served))
            return None not in (true, shown) and shown > true
        if figure in ("medians", "gaps") and "small_spool" in ways:  # A block's first readings may be gone.
            return row[:2] in {each[:2] for each in served["gaps"]}
    if figure == "rises" and ways & RESTORES.keys():  # Each rises once more. A limit's names all its sensors.
        extras = [each for each in served[figure] - wanted[figure] if each[:2] == row[:2]]
        return row in extras and (len(extras) == 1 or row[0] == "limit")
    return False


def _differences(telling, when, served, wanted):
    for figure, rows in wanted.items():
        wrong = {row for row in served[figure] ^ rows if not may_differ(figure, row, telling, served, wanted)}
        parts = [
            f"{verb} {len(own)}: {', '.join(map(str, sorted(own, key=str)[:SHOWN_ROWS]))}"
            for verb, own in (("lack", wrong & rows), ("wrongly have", wrong - rows))
            if own
        ]
        if parts:
            yield Difference(telling.ways, figure, f"{when} {'; and '.join(parts)}")


def _periods(truth, ways):
    """Those of the reports. Before a visit, records may still be on their way."""
    chapters = truth.chapters
    periods = [range(each.stop - 12, each.stop) for each in chapters[:-1]]
    if not ways & COME_LATE:
        periods.append(range(start := chapters[-1].stop - 72, start + 48))
    return [*periods, range(chapters[-1].start + 6, truth.rounds)]


def _tell(truth, ways, plain, folder):
    """The plain telling fills `plain` with the figures that only the product can give."""
    telling, expected = Telling(truth, ways, folder), Expected(truth)
    with closing(telling.stage) as stage:
        served, played = Served(telling), 0
        for chapter in truth.chapters:
            telling.play(range(played, played := chapter.stop))
            wanted = plain.get(chapter, {}) | expected.at_visit(chapter, telling.script.restored in chapter)

            def wrong(wanted=wanted, when=f"before round {played}"):
                return [*_differences(telling, when, served.at_visit(), wanted)]

            stage.settle(lambda: not wrong(), PATIENT_LOOKS)
            if found := wrong():
                return found
            plain.setdefault(chapter, served.at_visit())
            served.end_visit()
            if played < truth.rounds:
                telling.visit(played)
        figures = served.at_end(periods := _periods(truth, ways))
        own = {row for row in plain.setdefault(AVAILABILITY, figures[AVAILABILITY]) if row[0] in periods}
        return [*_differences(telling, "at the end", figures, expected.at_end(periods) | {AVAILABILITY: own})]


def _told(truth, ways, plain):
    bounds = bounds_for(ways, truth.seed)
    with TemporaryDirectory() as folder, patch.object(StatusWatch, "TICK_S", LOOK_S), bounds:
        try:
            return _tell(truth, ways, plain, Path(folder))
        except Exception:
            return [Difference(ways, "telling", f"fails:\n{traceback.format_exc(-4)}")]


@lru_cache(4)
def _told_plainly(seed, traits):
    truth, plain = Truth(seed, traits), {}
    return truth, plain, _told(truth, frozenset(), plain)


def differences(case):
    """Those of the first moment at which each telling is wrong."""
    truth, plain, found = _told_plainly(case.seed, frozenset(case.features & TRAITS.keys()))
    ways, wrong = frozenset(case.features & WAYS.keys()), {each.figure for each in found}
    mixed = _told(truth, ways, {**plain}) if ways and "telling" not in wrong else ()
    return [*found, *(each for each in mixed if each.figure not in wrong)]


def shrunk(case, found):
    """It leaves out each way and trait without which the same figure is still wrong."""
    figure = found[0].figure
    case = case._replace(features=case.features & (TRAITS.keys() | found[0].ways))
    for feature in [each for each in WAYS | TRAITS if each in case.features]:
        again = differences(less := case._replace(features=case.features - {feature}))
        if any(each.figure == figure for each in again):
            case, found = less, again
    return case, found
