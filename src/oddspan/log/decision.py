"""A round's result, in sensor numbers and steps, and its stored form."""

from collections.abc import Iterable, Iterator, Sequence
from typing import Final, Literal, get_args

from msgspec import Struct, structs

from oddspan.detect.bits import Reader, Writer, unzigzag, zigzag
from oddspan.detect.exact import StepOutlier, StepVerdict
from oddspan.detect.limits import LIMIT_NAMES, StepBreach
from oddspan.errors import DecodeError
from oddspan.protocol.names import FIRST_CLOCK, Names, RoundName

_VERSION: Final = 6
_FIRST_NAMED_VERSION: Final = 6
_FED: Final = 128
_IN_TURN: Final = 64
"""These two are bits beside the version, so a program that knows no fed channels refuses such a verdict."""
_TIME_BYTES: Final = 8
_REVISION_BYTES: Final = 4
HEAD_BYTES: Final = 2 + _TIME_BYTES + _REVISION_BYTES
"""So much of an encoded decision is enough for `time_of` and `revision_of`."""
_DATED: Final = 1
_REVISED: Final = 2
"""These two are bits of the second byte. The time follows it, and then the revision, if they are set."""
_RECALLS: Final = 4
"""A third bit. Earlier readings follow the values."""
_WITHHOLDS: Final = 8
"""A fourth, which no saved round has."""
_BREACHES: Final = 16
"""A fifth. Each channel's readings beyond its limits follow the channels."""
_MOTIONS: Final = 32
"""A sixth. The gauges' reports follow the values."""
_LINES: Final = 64
"""A seventh. What sensors have learned follows those."""
_RIVALS: Final = 128
"""An eighth. Those sensors follow the explanation, and then any awaited ones, where 0.4.1 stops reading."""

LACKS_REVISION: Final = "the gateways answered under a revision that this station lacks"
"""A reason for refusing that says nothing of the sensors."""
UNSEEN: Final = "no gateway's answer reached the station, which was down or cut off during this round"
"""Nor does this one, as long as another station may have judged the round."""
LACKS_RECORDS: Final = "some records of this time had not reached the feed"
"""The reason of a `partial` verdict which a fuller one may yet follow."""
PEAKS: Final = "these are the peaks beyond a limit among a logger's further records of this round"
"""The reason of a late verdict that counts only for the limits. It compares no readings."""

ChannelVerdict = StepVerdict
Status = Literal["complete", "partial", "incomplete", "refused"]
Fate = Literal["pruned", "refined", "pulled"]
Ranges = list[tuple[int, int]]
"""Sensor numbers, as sorted and disjoint (start, stop) pairs. As in `range`, stop is not included."""


class Band(Struct, frozen=True):
    """One bar of a channel's histogram: the readings from `low` to `high` steps, both included."""

    low: int
    high: int
    count: int
    at_least: bool
    """Relays stop counting a crowded bucket, so there may be more readings than `count`."""
    fate: Fate
    """pruned: the first counts were enough. refined: finer counts were. pulled: exact values came."""


class Pass(Struct, frozen=True):
    """One query of the round. The first is the standing plan, unless there was none."""

    query_bytes: int
    summary_bytes: int
    """Over all gateways, as sent by wire."""


class Explanation(Struct, frozen=True):
    histograms: list[list[Band]] = []
    """For each channel, in rising order. No covered reading lies between bands."""
    passes: list[Pass] = []


class Withheld(Struct, frozen=True):
    """A verdict under revisions that its station had only from a gateway. The log may lack them."""

    seal: bytes
    """Of those revisions, as `revisions.seal_of` makes it."""
    body: bytes


class Decision(Struct, frozen=True):
    round: int
    """Its number in the log. Until the pair has given it one, this is its tick."""
    status: Status
    reason: str | None
    decided_slot: int
    """Counted from the start of the round."""
    covered: int
    unreached: Ranges
    """With the relays that were not heard, which are served apart."""
    no_reading: Ranges
    channels: list[ChannelVerdict]
    """Empty in a refusal made without knowing the site."""
    explanation: Explanation = Explanation()
    version: int = _VERSION
    """Of its stored form, and of the alarm rules under which operators act on it. 2 to 5 share a form."""
    time_ms: int | None = None
    """When its readings were taken, in Unix milliseconds, if `calendar.py` has dated it."""
    charges: list[tuple[int, int]] = []
    """The battery reports that came in this round, by rising sensor: what each has spent, in parts."""
    revision: int = 0
    """Of the site, under which it was judged. `channels` are that revision's."""
    values: bytes = b""
    """Further exact readings, in the code of `values.py`. Few readers want them, so they stay encoded."""
    earlier: list[tuple[int, int]] = []
    """By rising sensor, what some of its new outliers read in the round before. Only 0.3.0 saved any."""
    withheld: Withheld | None = None
    """Only in a refusal that is pending or late."""
    clock: int = FIRST_CLOCK
    tick_offset: int = 0
    """How far its tick is ahead of its number."""
    after: Names = ()
    """The names that its gateways knew before they took its readings."""
    placing: int = 0
    """The placing of a readings file under which it was played, counted from 1. It is 0 if there is none."""
    bookmark: bytes = b""
    """Where its record lies in that file. The log does not look inside."""
    motions: list[tuple[int, bool]] = []
    """The gauges that reported in this round, by rising sensor: whether each is stuck, or moves."""
    lines: list[tuple[int, bytes]] = []
    """What sensors have learned of their baselines, by rising sensor. The log does not look inside."""
    rivals: Ranges = []
    """The sensors for which it has a second reading of its time. It repeats the others' first."""
    awaited: Ranges = []
    """Those of the unreached whose records were not yet due, as a reading beyond a limit ended the wait."""
    fed: bool = False
    """It is of the fed channels beside a mesh, and says nothing of the others."""
    in_turn: bool = False
    """And it is the feed's own round of its time, not a late verdict."""
    by_values: bool = False
    """With `rivals`: its values count in its digest. A feed of 0.5.0 never says so."""

    @property
    def tick(self) -> int:
        return self.round + self.tick_offset

    @property
    def name(self) -> RoundName:
        return RoundName(self.clock, self.tick)

    def numbered(self, number: int) -> "Decision":
        """The same verdict with the same name, as round `number` of the log."""
        version = self.version if number == self.tick else max(self.version, _FIRST_NAMED_VERSION)
        return structs.replace(self, round=number, tick_offset=self.tick - number, version=version)

    def like(self, other: "Decision") -> "Decision":
        """For a refusal beside that saved round: on its clock, and under its revision and placing."""
        inherited = "clock", "tick_offset", "revision", "placing", "bookmark", "fed", "in_turn"
        return structs.replace(self, **{field: getattr(other, field) for field in inherited})

    def opened(self) -> "Decision":
        """The verdict that it withholds, or else itself."""
        held = self.withheld
        return Decision.decode(dated(held.body, self.time_ms)).numbered(self.round) if held else self

    def encode(self) -> bytes:
        out = Writer()
        out.fixed(self.version | _FED * self.fed | _IN_TURN * self.in_turn, 8)
        breached = any(channel.beyond for channel in self.channels)
        if self.version > 1:
            extras = _RECALLS * bool(self.earlier) | _WITHHOLDS * bool(self.withheld)
            extras |= _MOTIONS * bool(self.motions) | _LINES * bool(self.lines)
            extras |= _RIVALS * bool(self.rivals or self.awaited)
            out.fixed(_REVISED * (self.revision > 0) | _BREACHES * breached | extras, 8)
            for byte in self.revision.to_bytes(_REVISION_BYTES) if self.revision else ():
                out.fixed(byte, 8)
        out.number(self.round, 16)
        out.fixed(get_args(Status).index(self.status), 2)
        out.flag(self.reason is not None)
        if self.reason is not None:
            out.blob(self.reason.encode())
        out.number(self.decided_slot, 10)
        out.number(self.covered, 12)
        _write_ranges(out, self.unreached)
        _write_ranges(out, self.no_reading)
        out.number(len(self.channels))
        for channel in self.channels:
            _write_channel(out, channel)
        for channel in self.channels if breached else ():
            _write_breaches(out, channel.beyond)
        if self.version > 1:
            out.rising(sensor for sensor, _ in self.charges)
            out.rice([parts for _, parts in self.charges])
            out.blob(self.values)
        if self.motions:
            out.rising(sensor for sensor, _ in self.motions)
            for _, stuck in self.motions:
                out.flag(stuck)
        if self.lines:
            out.rising(sensor for sensor, _ in self.lines)
            for _, line in self.lines:
                out.blob(line)
        if self.earlier:
            out.rising(sensor for sensor, _ in self.earlier)
            out.numbers([zigzag(value) for _, value in self.earlier])
        if self.withheld:
            out.blob(self.withheld.seal)
            out.blob(self.withheld.body)
        if self.version >= _FIRST_NAMED_VERSION:
            _write_origin(out, self)
        out.number(len(self.explanation.histograms))
        for bands in self.explanation.histograms:
            _write_bands(out, bands)
        out.number(len(self.explanation.passes))
        for each in self.explanation.passes:
            out.number(each.query_bytes, 6)
            out.number(each.summary_bytes, 8)
        if self.rivals or self.awaited:
            _write_ranges(out, self.rivals)
        if self.awaited or (self.rivals and self.by_values):
            _write_ranges(out, self.awaited)
        if self.rivals and self.by_values:
            out.fixed(1, 8)
        return dated(out.to_bytes(), self.time_ms)

    @staticmethod
    def decode(data: bytes, explained: bool = True) -> "Decision":
        """The explanation takes most of the time, and may be left empty unless `explained`."""
        source = Reader(data)
        version = source.fixed(8) - _FED * is_fed(data) - _IN_TURN * is_fed_round(data)
        if not 1 <= version <= _VERSION:
            raise DecodeError(f"a decision of version {version}; this program reads up to version {_VERSION}")
        flags = source.fixed(8) if version > 1 else 0
        for flag, size in (_DATED, _TIME_BYTES), (_REVISED, _REVISION_BYTES):
            if flags & flag:
                source.fixed(8 * size)
        number, status = source.number(16), get_args(Status)[source.fixed(2)]
        try:
            reason = source.blob().decode() if source.flag() else None
        except UnicodeDecodeError as error:
            raise DecodeError("a decision's reason is not text") from error
        head = source.number(10), source.number(12), _read_ranges(source), _read_ranges(source)
        channels = [_read_channel(source) for _ in range(source.number())]
        if flags & _BREACHES:
            channels = [channel._replace(beyond=_read_breaches(source)) for channel in channels]
        reporting = source.rising() if version > 1 else []
        charges = list(zip(reporting, source.rice(len(reporting)), strict=True))
        values = source.blob() if version > 1 else b""
        motions = [(sensor, source.flag()) for sensor in source.rising()] if flags & _MOTIONS else []
        lines = [(sensor, source.blob()) for sensor in source.rising()] if flags & _LINES else []
        recalled = source.rising() if flags & _RECALLS else []
        earlier = (
            list(zip(recalled, map(unzigzag, source.numbers(len(recalled))), strict=True)) if recalled else []
        )
        withheld = Withheld(source.blob(), source.blob()) if flags & _WITHHOLDS else None
        decision = Decision(
            number,
            status,
            reason,
            *head,
            channels,
            Explanation(),
            version,
            time_of(data),
            charges,
            revision_of(data),
            values,
            earlier,
            withheld,
            motions=motions,
            lines=lines,
            fed=is_fed(data),
            in_turn=is_fed_round(data),
        )
        if version >= _FIRST_NAMED_VERSION:
            decision = _read_origin(source, decision)
        if explained or flags & _RIVALS:
            decision = structs.replace(decision, explanation=_read_explanation(source))
        if flags & _RIVALS:
            rivals = _read_ranges(source)
            awaited = _read_ranges(source) if source.bits_left() >= 8 else []  # Any range takes over a byte.
            by_values = source.bits_left() >= 8 and source.fixed(8) == 1
            decision = structs.replace(decision, rivals=rivals, awaited=awaited, by_values=by_values)
        return decision


def dated(body: bytes, time_ms: int | None) -> bytes:
    """Gives an encoded decision a time, unless it has one or is of version 1."""
    if time_ms is None or body[0] == 1 or _flags(body) & _DATED:
        return body
    return bytes((body[0], body[1] | _DATED)) + time_ms.to_bytes(_TIME_BYTES, signed=True) + body[2:]


def time_of(body: bytes) -> int | None:
    """An encoded decision's `time_ms`, without the cost of decoding it."""
    if _flags(body) & _DATED:
        return int.from_bytes(body[2 : 2 + _TIME_BYTES], signed=True)
    return None


def revision_of(body: bytes) -> int:
    """The same for its `revision`."""
    start = 2 + _TIME_BYTES * (_flags(body) & _DATED)
    return int.from_bytes(body[start : start + _REVISION_BYTES]) if _flags(body) & _REVISED else 0


def is_fed(body: bytes) -> bool:
    return bool(int.from_bytes(body[:1]) & _FED)


def is_fed_round(body: bytes) -> bool:
    return is_fed(body) and bool(body[0] & _IN_TURN)


def withholds(body: bytes) -> bool:
    return bool(_flags(body) & _WITHHOLDS)


def _flags(body: bytes) -> int:
    return int.from_bytes(body[1:2]) if body[:1] > b"\1" else 0


def refused(round: int, reason: str, sensors: int = 0, channels: int = 0, decided_slot: int = 0) -> Decision:
    """No verdict. All `sensors` are listed as unreached, as nothing is covered."""
    verdicts = [ChannelVerdict(False, [], []) for _ in range(channels)]
    return Decision(round, "refused", reason, decided_slot, 0, [(0, sensors)] * (sensors > 0), [], verdicts)


def ranges(sensors: Iterable[int], others: Iterable[tuple[int, int]] = ()) -> Ranges:
    """The union of single sensors and of ranges."""
    joined: Ranges = []
    for start, stop in sorted([*((sensor, sensor + 1) for sensor in sensors), *others]):
        if joined and start <= joined[-1][1]:
            joined[-1] = joined[-1][0], max(stop, joined[-1][1])
        else:
            joined.append((start, stop))
    return joined


def members(spans: Ranges) -> Iterator[int]:
    for start, stop in spans:
        yield from range(start, stop)


def count_of(spans: Iterable[tuple[int, int]]) -> int:
    return sum(stop - start for start, stop in spans)


def _write_origin(out: Writer, decision: Decision) -> None:
    out.number(decision.clock)
    out.signed(decision.tick_offset)
    out.number(len(decision.after))
    for clock, tick in decision.after:
        out.number(clock)
        out.number(tick, 16)
    out.number(decision.placing)
    out.blob(decision.bookmark)


def _read_origin(source: Reader, decision: Decision) -> Decision:
    return structs.replace(
        decision,
        clock=source.number(),
        tick_offset=source.signed(),
        after=tuple(RoundName(source.number(), source.number(16)) for _ in range(source.number())),
        placing=source.number(),
        bookmark=source.blob(),
    )


def _write_ranges(out: Writer, spans: Sequence[tuple[int, int]]) -> None:
    out.number(len(spans))
    stops = [0, *(stop for _, stop in spans)]
    out.numbers([start - before for (start, _), before in zip(spans, stops, strict=False)])
    out.numbers([stop - start - 1 for start, stop in spans])


def _read_ranges(source: Reader) -> Ranges:
    count, stop = source.number(), 0
    spans = []
    for gap, extra in zip(source.numbers(count), source.numbers(count), strict=True):
        start = stop + gap
        stop = start + extra + 1
        spans.append((start, stop))
    return spans


def _write_channel(out: Writer, channel: ChannelVerdict) -> None:
    """Both lists are usually beginnings of one ranking, so what they share is written once."""
    out.flag(channel.too_few)
    shared = 0
    for beyond, ranked in zip(channel.threshold, channel.top, strict=False):
        if beyond._replace(certain=True) != ranked:
            break
        shared += 1
    entries = [*channel.threshold, *channel.top[shared:]]
    for count in len(channel.threshold), shared, len(channel.top) - shared:
        out.number(count, 3)
    lowest = min((entry.value for entry in entries), default=0)
    out.signed(lowest, 10)
    out.rice([entry.sensor for entry in entries])
    out.rice([entry.value - lowest for entry in entries])
    out.numbers([entry.distance for entry in entries])
    for entry in entries:
        out.flag(entry.certain)


def _read_channel(source: Reader) -> ChannelVerdict:
    too_few = source.flag()
    beyond, shared, more = source.number(3), source.number(3), source.number(3)
    count, lowest = beyond + more, source.signed(10)
    columns = zip(source.rice(count), source.rice(count), source.numbers(count), strict=True)
    entries = [StepOutlier(sensor, lowest + above, gap, source.flag()) for sensor, above, gap in columns]
    top = [entry._replace(certain=True) for entry in entries[:shared]] + entries[beyond:]
    return ChannelVerdict(too_few, entries[:beyond], top)


def _read_explanation(source: Reader) -> Explanation:
    return Explanation(
        [_read_bands(source) for _ in range(source.number())],
        [Pass(source.number(6), source.number(8)) for _ in range(source.number())],
    )


def _write_breaches(out: Writer, breaches: Sequence[StepBreach]) -> None:
    out.number(len(breaches))
    for limit, sensors, furthest in breaches:
        out.fixed(LIMIT_NAMES.index(limit), 2)
        _write_ranges(out, sensors)
        out.number(len(furthest))
        out.numbers([sensor for sensor, _ in furthest])
        out.numbers([zigzag(value) for _, value in furthest])


def _read_breaches(source: Reader) -> tuple[StepBreach, ...]:
    breaches = []
    for _ in range(source.number()):
        limit, sensors = LIMIT_NAMES[source.fixed(2)], _read_ranges(source)
        valued = source.numbers(source.number())
        values = map(unzigzag, source.numbers(len(valued)))
        breaches.append(StepBreach(limit, sensors, list(zip(valued, values, strict=True))))
    return tuple(breaches)


def _write_bands(out: Writer, bands: list[Band]) -> None:
    start = bands[0].low if bands else 0
    out.signed(start, 10)
    _write_ranges(out, [(band.low - start, band.high + 1 - start) for band in bands])
    out.numbers([band.count for band in bands])
    for band in bands:
        out.flag(band.at_least)
        out.fixed(get_args(Fate).index(band.fate), 2)


def _read_bands(source: Reader) -> list[Band]:
    start, spans = source.signed(10), _read_ranges(source)
    bands = []
    for (low, stop), count in zip(spans, source.numbers(len(spans)), strict=True):
        at_least, fate = source.flag(), source.fixed(2)
        if fate >= len(get_args(Fate)):
            raise DecodeError("a band's fate is unknown")
        bands.append(Band(start + low, start + stop - 1, count, at_least, get_args(Fate)[fate]))
    return bands
