"""Whether a sensor that is no longer an outlier has come back, or is only hidden. Everything is in steps.

A reading stops being an outlier when k others lie near it. That is no cure if it has slid into another crowd,
as a slack hanger does into the deck's, or if others have failed in the same way. So it is back only when its
own saved value is at *home*, a closed span that moves with temperature. Home rests on one of these:

1. Its own value from before it was listed.
2. Its channel's only crowd, if that is narrow and the channel is known to have no other.
3. The one crowd whose count fell as it became an outlier, if that is narrow.

Where none tells, home is unknown: a hanger that fell to beside the deck reads like a deck gauge that rose.
A sensor that has not moved is also back if it is shown to have lain there before, and the listing not to
have been its own doing.
"""

from collections.abc import Sequence
from statistics import median
from typing import Final, Literal, NamedTuple, Self

from msgspec import Struct, field

from oddspan.detect.exact import StepOutlier
from oddspan.legacy.judged import Judged, ValueRange, count_by_channel, is_among, without
from oddspan.legacy.peers import peers_since
from oddspan.legacy.revised import Cause
from oddspan.legacy.versions import has_first_homes
from oddspan.legacy.warmth import LEAP, CommonModeDrift
from oddspan.log.decision import Ranges
from oddspan.log.values import Value

SLACK: Final = 1.5
"""So many thresholds from home count as back.

With less, traffic keeps alarms standing. With more, smaller losses go unseen.
"""
DEPTH: Final = 5
"""So many thresholds into its crowd a home reaches. The last value before a listing is often at the edge."""
MOST_HIDERS: Final = 20

Hiding = Literal["moved", "joined", "hides", "unknown", "unsure", "aside", "torn", "restored", "unwatched"]
WORDS: Final[dict[Hiding, str]] = {
    "moved": "no longer an outlier, because it now reads like {}; its own value has not come back",
    "joined": "no longer an outlier, because {} now read like it; its own value has not come back",
    "hides": "no outlier, but it has come to read like {}, and hides what is wrong with them",
    "unknown": "no longer an outlier, because it now reads like {}; no earlier value shows whether it belongs"
    " there, so reset the alarm if its value is right",
    "unsure": "no longer an outlier, because it now reads like {}; the sensors round it have moved or are"
    " missing, or its channel has a new crowd, so nothing shows that it is back; reset the alarm if its"
    " value is right",
    "aside": "no longer an outlier, because it now reads like {}; it is back among its channel's readings,"
    " but not at an earlier value, which a load may have moved; reset the alarm if its value is right",
    "torn": "no longer an outlier, because it now reads like {}; it had moved by itself before it was listed,"
    " so nothing shows where it belongs; reset the alarm if its value is right",
    "restored": "no outlier, because it reads like {}, but it was in alarm when it was retired, and nothing"
    " shows that it has been mended; reset the alarm if its value is right",
    "unwatched": "no longer an outlier, but the watch list has had no room to fetch its value; end a pin, or"
    " raise watched_sensors",
}


class ListedSensor(NamedTuple):
    """A sensor as one round listed it."""

    place: float
    """Its value without temperature's shift."""
    distance: float
    missing: Ranges
    """The sensors that the round cannot vouch for."""


class Home(Struct, omit_defaults=True):
    """Of a sensor that has an outlier alarm, or is on its way to one."""

    threshold: float
    first: ListedSensor
    last: ListedSensor
    """The last listing that was proved or, until there is one, the last of all."""
    revision: int = 0
    """Under which it was first listed, or last had a new zero or channel."""
    first_revision: int | None = None
    """The former, if that is known."""
    plain: bool | None = None
    """Whether its channel had only one crowd when it was first listed, if that is known."""
    parting: float | None = None
    """If it had several, and none could be missing, the widest gap between them."""
    sighted: int = -1
    """The round of `last`."""
    adrift: bool = False
    """Nothing bore out the shift then, so its place may be off by any amount."""
    span: ValueRange | None = None
    crowd: ValueRange | None = None
    """Its channel's only crowd when it was first listed. That tells temperature too."""
    rezeroed: int = 0
    """How many of its peers have had a new zero since, or are new. More than k can have moved that crowd."""
    crowded: bool = False
    """A crowd lay at its home then, so it is back only in one."""
    grown: bool | None = False
    """Whether its channel had a new crowd then. Its own earlier value may have been read in that."""
    company: list[int] = field(default_factory=list)
    """If it became an outlier without moving, the sensors that read like it before."""
    warmth: CommonModeDrift = field(default_factory=CommonModeDrift)
    proved: bool = False
    sudden: bool = False
    """Nobody went missing as it became an outlier, so no return explains that."""
    newcomer: bool = False
    """No round had judged it before `first`, so it cannot have moved unseen."""
    lost: Ranges = field(default_factory=list)
    """Those whose absence may have made it an outlier in the first place."""
    wanting: int = 0
    """How many neighbours it lacked then."""
    returned: Ranges = field(default_factory=list)
    """The sensors that `last` missed, and that were back in the round in which its listings ended."""
    cause: Cause | None = None
    """What a revision has changed that could end the alarm. A listing under the new terms takes it back."""
    vouched: float | None = None
    """A place that an operator has declared right, or for which it is excused."""
    declared: bool = False
    """An operator has declared a place right, so a move from there is no repair."""
    hider: bool = False
    """It has never been listed, but has come to hide a sensor that was."""
    restored: bool = False
    """It is a `hider` only in that it is not listed: it was retired in alarm, and has been put back."""
    unlisted: int = 0
    """The rounds that have judged it to be no outlier since it last was one."""
    starved: int = 0
    """Those of them since the last that saved its value."""
    place: float = 0
    """Its last known value, without temperature's shift."""
    deserted: bool = False
    """It was first listed where a crowd had just lain, which may come back."""
    vacated: ValueRange | None = None
    """Where a crowd had lain beside it, as that was read, which leapt away as it was first listed."""
    apart: tuple[float, float] | None = None
    """Its last known value as it was read, and how far that lay from home."""
    overrun: float | None = None
    """Set once home has leapt to it, as when its whole crowd fails like it: the sum of its leaps since."""
    rest: float | None = None
    arrived: int = -1
    """A place near which it has been since that round."""
    jump: float | None = None
    """What its new zero adds to its value, until a round has shown whether it did."""
    away: bool | None = None
    """None while it is listed, and until its value is known."""
    hiding: Hiding | None = None
    hiders: list[int] = field(default_factory=list)
    """The sensors known to read like it."""

    @classmethod
    def at(cls, value: float, distance: float, missing: Ranges, threshold: int, revision: int) -> Self:
        sighting = ListedSensor(value, distance, missing)
        return cls(threshold, sighting, sighting, revision, place=value)

    @property
    def accusation(self) -> Hiding:
        return "restored" if self.restored else "hides"

    def own_crowd(self, sensor: int, round: Judged, lone: ValueRange | None) -> ValueRange | None:
        """The only crowd, unless revisions of others may have moved it, made it, or taken its own away."""
        if lone is None or has_first_homes(round.decision):
            return lone
        peers = peers_since(self.revision, round.site, sensor)
        unstretched = lone.high - lone.low <= SLACK * round.threshold(sensor)
        if self.plain and unstretched and peers.stayed and peers.nearly_all_stayed:
            return ValueRange(median(lone), median(lone))  # Either edge may be of the few.
        # Crowds that only a far lower threshold told apart were one all along.
        one = self.parting is not None and LEAP * self.parting < round.threshold(sensor)
        several = self.plain is False and not one
        other = peers.rezeroed or peers.came or several or (peers.went and not self.plain)
        return lone if peers.stayed and not other else None

    def find(
        self,
        before: float | None,
        crowds: Sequence[ValueRange],
        lone: ValueRange | None,
        left: ValueRange | None,
        thinned: bool,
        put_back: bool,
    ) -> None:
        """In the round of `first`. `before`, `lone` and `left` are the three kinds of evidence.

        `thinned` says that enough sensors have just gone missing to take its crowd's edge away.
        One that is `put_back` is not listed, and so has not just crept out.
        """
        value, threshold, self.crowd = self.first.place, self.threshold, lone
        if before is None or (lone and lone.gap(before) > LEAP * threshold):
            self.span = lone or left
            self.crowded = self.span is not None
            return
        crowd = min(crowds, key=lambda each: each.gap(before), default=None)
        if crowd and crowd.gap(before) > LEAP * threshold:
            crowd = None
        if abs(value - before) >= LEAP * threshold or (crowd and put_back):
            edge = median((*crowd, before)) if crowd else before
        elif crowd:  # It has crept out, so its last value was already on the way.
            edge = value + self.first.distance * (1 if value < median(crowd) else -1)
            if crowd.gap(edge) > LEAP * threshold:  # That distance was to another crowd.
                edge = median((*crowd, before))
        else:  # It is the others that have left, and they may have been hiding it.
            return
        # It was no outlier at `before`. So if the edge is over a threshold from there, the edge has moved.
        reach = 0 if thinned else threshold
        edge = median((before - reach, edge, before + reach))
        depth, self.crowded = DEPTH * threshold, crowd is not None
        if value < (median(crowd) if crowd and abs(value - edge) < LEAP * threshold else edge):
            self.span = ValueRange(edge, edge + min(max(crowd.high - edge, 0), depth) if crowd else edge)
        else:
            self.span = ValueRange(edge - min(max(edge - crowd.low, 0), depth) if crowd else edge, edge)

    def declare(self) -> None:
        """An operator says that its last known value is right."""
        self.span, self.crowded = ValueRange(self.place, self.place), False
        self.vouched, self.declared, self.away, self.starved = self.place, True, False, 0
        self.apart = self.overrun = None

    def admit(self, place: float) -> None:
        if self.span:
            self.span = ValueRange(min(self.span.low, place), max(self.span.high, place))

    def see_listed(self, outlier: StepOutlier, round: Judged, proved: bool) -> None:
        self.see_place(outlier.value, round.threshold(outlier.sensor))
        if proved or not self.proved:
            self.last = ListedSensor(self.place, outlier.distance, round.missing)
            self.sighted, self.adrift = round.decision.round, self.warmth.told != round.decision.round
        self.vouched = None if proved else self.vouched
        self.proved |= proved
        self.unlisted, self.starved, self.away, self.hiding, self.hiders = 0, 0, None, None, []
        self.returned, self.hider = [], False

    def see_place(self, value: int, threshold: int) -> None:
        """Once it has left a place that was vouched for, temperature could make it seem to return."""
        self.place = value - self.warmth.shift
        if self.vouched is not None and not self.is_near(self.vouched, threshold):
            self.vouched = None

    def note_move(self, round: int, threshold: int) -> None:
        if self.rest is None:
            self.rest = self.place
        elif not self.is_near(self.rest, threshold):
            self.rest, self.arrived = self.place, round

    def see_unlisted(self, round: Judged) -> None:
        if not self.unlisted:
            self.returned = without(self.last.missing, round.missing)
        self.unlisted += 1
        self.starved += 1

    def is_near(self, place: float, threshold: int) -> bool:
        return abs(self.place - place) <= SLACK * max(threshold, self.threshold)

    def holds(
        self, value: int, crowds: Sequence[ValueRange], lone: ValueRange | None, threshold: int
    ) -> bool:
        """Whether that value is at home, unless the shift is doubted. `lone` is the round's only crowd."""
        if self.span is None:
            return lone is not None and lone.gap(value) <= threshold
        if self.crowded and all(crowd.gap(value) > threshold for crowd in crowds):
            return False
        shifts = [self.warmth.shift]
        if self.crowd and lone:
            shifts *= self.warmth.fresh
            shifts.append(median((0, lone.low - self.crowd.low, lone.high - self.crowd.high)))
        return any(self.span.gap(value - each) <= SLACK * max(threshold, self.threshold) for each in shifts)

    def follow_leaps(
        self, value: int, crowds: Sequence[ValueRange], lone: ValueRange | None, threshold: int
    ) -> None:
        """A load that moves home moves the sensor too. So if only home has leapt, the sensor is not back."""
        leap, there = LEAP * threshold, self.holds(value, crowds, lone, threshold)
        gap = self.span.gap(value - self.warmth.shift) if self.span else lone.gap(value) if lone else None
        before, was = self.apart or (value, 0)
        gap = was if gap is None else min(gap, SLACK * threshold) if there else gap
        leapt, self.apart = abs(value - before) >= leap, (value, gap)
        self.vacated = None if leapt else self.vacated
        awaited = self.deserted or (self.vacated is not None and not self.vacated.gap(value))
        if gap > leap and crowds and all(crowd.gap(value) > leap for crowd in crowds):
            self.overrun = None
        elif self.overrun is not None:
            self.overrun += (value - before) * leapt
        elif there and not (leapt or awaited) and was - gap - abs(value - before) > leap:
            self.overrun = 0

    def is_overrun(self, threshold: int) -> bool:
        return self.proved and self.overrun is not None and abs(self.overrun) < LEAP * threshold

    def has_returned(self, value: int, threshold: int) -> bool:
        """Whether it has come home from afar, though it may still be listed there."""
        if self.span is None or self.warmth.doubted:
            return False
        return self.span.gap(value - self.warmth.shift) <= SLACK * threshold < self.span.gap(self.first.place)

    def is_in_question(self, grown: bool | None) -> bool:
        """Whether home may be damage that was never listed. One of the two rounds must show a new crowd."""
        return False not in (self.grown, grown) and True in (self.grown, grown)

    def is_excused(self, known: Value, round: Judged, crowds: Sequence[ValueRange], joined: bool) -> bool:
        """Whether it lies where it was listed, which was only for want of sensors that are now back.

        `joined` says that another sensor is shown to have come to it from elsewhere.
        """
        channel, threshold = round.channel(known.sensor), round.threshold(known.sensor)
        if self.span or self.warmth.doubted or not self.is_near(self.first.place, threshold):
            return False
        near, k = [each.sensor for each in round.near(known)], round.site.channels[channel].k
        if sum(each in self.company for each in near) >= k:
            return True
        regained = count_by_channel(round.site, without(self.first.missing, round.missing))[channel]
        if self.proved or self.sudden or joined or regained < self.wanting:
            return False
        # The returns must make up its k neighbours. Those with no saved value count only in a sound crowd.
        back = sum(is_among(each, self.returned) for each in near)
        stayers = sum(not is_among(each, self.last.missing) for each in near)
        if any(crowd.gap(known.value) < threshold for crowd in crowds):
            saved = sum(is_among(each, self.returned) for each in round.values_by_channel[channel])
            back += count_by_channel(round.site, self.returned)[channel] - saved
        elif not any(is_among(each, self.lost) for each in near):
            return False
        return stayers < k <= stayers + back

    def has_come(self, other: Value, threshold: int) -> bool:
        """Whether that sensor has moved here: it was heard in `last`, when only outliers could lie here."""
        place, distance, missing = self.last
        within = abs(other.value - self.warmth.shift - place) <= distance - LEAP * threshold
        return within and not self.adrift and not is_among(other.sensor, missing)

    def why_hidden(self, lone: ValueRange | None, threshold: int) -> Hiding:
        if self.span and lone and not lone.gap(self.place + self.warmth.shift):
            return "aside"
        if abs(self.place - self.last.place) + LEAP * threshold <= self.last.distance:
            return "joined"
        return "moved" if self.span or lone else "unknown"

    def is_astray(self) -> bool:
        """It is hidden, and its move may have been further damage."""
        if not self.away or self.hiding == "unsure":
            return False
        if self.declared or self.hiding != "aside":
            return True
        return self.span is not None and self.span.gap(self.place) > self.span.gap(self.first.place)

    def forget(self, jump: float | None, revision: int) -> None:
        """A revision has changed its own value, by `jump` if it is the same gauge."""
        if jump is None or self.crowd:
            self.span = None
        self.crowd = self.vouched = self.vacated = self.apart = self.overrun = None
        self.revision, self.plain = revision, None if jump is None else self.plain
        self.jump, self.company = jump and jump + (self.jump or 0), []

    def take_jump(self, moved: float, slack: float) -> float:
        """What a revision has added to its value, which has `moved` so far across it. The rest is its own.

        The zero of a new gauge may add nothing, as it makes up for the gauge.
        """
        added = moved if self.jump is None else min(self.jump, 0, key=lambda each: abs(moved - each))
        if self.span and abs(added - (self.jump or 0)) <= slack:
            self.span = ValueRange(self.span.low + added, self.span.high + added)
        else:
            self.span = None
        self.first, self.last = (each._replace(place=each.place + added) for each in (self.first, self.last))
        self.jump = None
        return added

    def scale(self, scale: float) -> None:
        self.first, self.last = (
            ListedSensor(place * scale, distance * scale, missing)
            for place, distance, missing in (self.first, self.last)
        )
        self.span, self.crowd = (each and each.scaled(scale) for each in (self.span, self.crowd))
        self.vacated = self.vacated and self.vacated.scaled(scale)
        self.parting = self.parting and self.parting * scale
        self.threshold, self.place = self.threshold * scale, self.place * scale
        self.vouched, self.jump = (each and each * scale for each in (self.vouched, self.jump))
        self.rest, self.overrun = (each and each * scale for each in (self.rest, self.overrun))
        self.apart = self.apart and (self.apart[0] * scale, self.apart[1] * scale)
