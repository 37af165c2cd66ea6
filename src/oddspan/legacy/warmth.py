"""How far temperature has moved a sensor, as its watched neighbours tell. Everything is in steps.

Neighbours can fail too, and unseen. So one that leaps or is suspect tells nothing until it agrees with the
rest again, and where they disagree only what all of them share counts. Where the sensor's crowd has moved
as a whole, as after an outage or under a load, home goes with it, and only neighbours that did so too count.
"""

from collections.abc import Container
from statistics import median
from typing import Final

from msgspec import Struct, field

from oddspan.legacy.judged import Judged
from oddspan.legacy.outline import Outline
from oddspan.legacy.peers import peers_since
from oddspan.legacy.versions import has_first_homes
from oddspan.site.nearest import nearest

LEAP: Final = 2
"""In thresholds. A smaller move between two rounds may be traffic or temperature."""
_REDRAW_ROUNDS: Final = 8


class Witness(Struct, array_like=True):
    offset: float
    """Its value without the shift."""
    move: float
    """Its last value without the offset."""
    trusted: bool = True


class CommonModeDrift(Struct, omit_defaults=True):
    shift: float = 0
    fresh: bool = False
    """The neighbours have told it in this round."""
    stir: float = 0
    """How far most of them have moved since they were last heard, leaps included."""
    marked: float | None = None
    witnesses: dict[int, Witness] = field(default_factory=dict)
    outline: Outline | None = None
    """The channel's crowds without the shift, from a round in which that was known."""
    revision: int = 0
    """That round's."""
    latest: Outline | None = None
    own: int | None = None
    """The crowds and the sensor's value in the last verdict. If it leaps, a load may have moved them all."""
    told: int = -1
    """The last round in which neighbours or crowds bore out the shift."""
    doubted: bool = False
    """Nothing bears out the shift in this round, or most neighbours gainsay it, as under a local load."""

    def follow(
        self, sensor: int, round: Judged, suspect: Container[int], home: float, now: Outline, lone: bool
    ) -> None:
        """`home` picks the crowd to follow. If it is `lone`, no other can pass for it."""
        number, threshold = round.decision.round, round.threshold(sensor)
        neighbours = nearest(round.site, sensor) if round.decision.values else ()
        heard = {each: round.values[each].value for each in neighbours if each in round.values}
        known = {each: self.witnesses[each] for each in heard if each in self.witnesses}
        moves = {each: heard[each] - witness.offset for each, witness in known.items()}
        self.stir = median([abs(moves[each] - witness.move) for each, witness in known.items()] or [0])
        before, k = self.shift, round.site.channels[round.channel(sensor)].k
        if self.outline is None or (
            not has_first_homes(round.decision) and peers_since(self.revision, round.site, sensor).nudged
        ):
            self.outline, self.revision = now.shifted(-before), round.site.revision
        was = self.outline
        if lone and len(was.crowds) == 1:
            was = now._replace(crowds=was.crowds)
        told = was.move(home, now, k, threshold, before)
        unbroken = self.told == number - 1
        unstirred = (each.is_in_place(now, threshold) for each in (was.shifted(before), self.latest or now))
        own = round.values[sensor].value if sensor in round.values else None
        leapt = own is not None and self.own is not None and abs(own - self.own) > LEAP * threshold
        if told is None and unbroken and not leapt and all(unstirred):
            # A crowd has come or gone, and the rest have stayed.
            told = before
            self._redraw(now, round)
        self.latest, self.own = now, own
        for each, witness in known.items():
            expected = was.move(witness.offset, now, k, threshold, before)
            if witness.trusted and (expected is None or abs(expected - before) <= threshold):
                expected = witness.move
            elif expected is None and unbroken:
                expected = before
            agrees = expected is not None and abs(moves[each] - expected) <= LEAP * threshold
            witness.move, witness.trusted = moves[each], agrees and each not in suspect
        if told is not None and abs(told - before) > threshold:  # Less may be the coarseness of the bands.
            self.shift = told
        trusted = [witness.move for witness in known.values() if witness.trusted]
        self.fresh = bool(trusted)
        if trusted:
            least, most = min(trusted), max(trusted)
            self.shift = median(trusted if most - least <= threshold else (least, self.shift, most))
            if not number % _REDRAW_ROUNDS:
                self._redraw(now, round)
        if trusted or told is not None:
            self.told = number
            for each in heard.keys() - known.keys():
                if each not in suspect:
                    self.witnesses[each] = Witness(heard[each] - self.shift, self.shift)
        gainsaid = abs(median([*moves.values()] or [self.shift]) - self.shift) > LEAP * threshold
        self.doubted = gainsaid or self.told != number

    def lapse(self) -> None:
        """For a round without a verdict."""
        self.fresh, self.stir = False, 0

    def _redraw(self, now: Outline, round: Judged) -> None:
        was = self.outline or now
        if len(now.crowds) >= len(was.crowds) or now.missing <= was.missing:
            self.outline, self.revision = now.shifted(-self.shift), round.site.revision

    def take_drift(self) -> float | None:
        """The shift since the last call, if the neighbours told it both times."""
        before, self.marked = self.marked, self.shift if self.fresh else None
        return None if before is None or self.marked is None else self.marked - before

    def revised(self, scale: float, moved: Container[int], same_crowds: bool) -> "CommonModeDrift":
        """`moved` are the sensors whose values the revision has changed."""
        witnesses = {
            sensor: Witness(each.offset * scale, each.move * scale, each.trusted)
            for sensor, each in self.witnesses.items()
            if sensor not in moved
        }
        outline = self.outline.scaled(scale) if self.outline and same_crowds else None
        return CommonModeDrift(
            self.shift * scale, witnesses=witnesses, outline=outline, revision=self.revision, told=self.told
        )
