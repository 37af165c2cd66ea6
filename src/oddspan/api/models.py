"""The shape of every answer. FastAPI describes these classes, and msgspec writes and reads them.

Values and distances are in the channel's unit, and times are ISO 8601 in UTC. A sensor's `number` is its
place in the first roster, from 0. Later sensors get higher numbers, and no number is ever used again.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Literal

RoundStatus = Literal["complete", "partial", "incomplete", "refused"]
AlarmKind = Literal["outlier", "limit", "unreached", "no_reading", "low_battery", "stuck", "drift"]
LimitName = Literal["low_low", "low", "high", "high_high"]
Back = Literal["back", "not back", "unknown"]
AlarmState = Literal["new", "standing", "returned", "shelved", "closed"]
Part = Literal["rounds", "log", "alarms", "webhook"]
ActionKind = Literal["acknowledged", "shelved", "unshelved", "reset"]
WorksKind = Literal["works_planned", "works_ended"]
ChangeKind = Literal["raised", "confirmed", "hidden", "cleared", "merged", ActionKind, WorksKind]
UnsavedKind = Literal["not_saving", "unsaved_raised", "saving_again", "disk_filling"]
Position = tuple[float, float, float]

PLAYED_OUT = "the readings have ended"
"""A station's reason for making no more rounds that is no outage: the site's own time has ended."""
MOST_RESET = 10_000
"""The alarms that one request can reset. Their ids must fit in one note."""


@dataclass(frozen=True)
class Problem:
    """Why a request failed."""

    detail: str


@dataclass(frozen=True)
class DiskSpace:
    """The disk of a station's folder. At its present growth it is full in `days`."""

    free_bytes: int
    days: int
    is_low: bool

    @property
    def warning(self) -> str:
        return (
            f"its disk has {self.free_bytes / 1e6:,.0f} MB free, and will be full in about {self.days} days"
        )


@dataclass(frozen=True)
class Status:
    """One station's view of the cluster.

    `saving`: the cluster can save rounds now. `serving`: this station has caught up, and serves its alarms.
    `reason` says why either is false, and `awaiting` names the stations that it needs to hear from.
    If both are true, `reason` may still say why no round is made.
    `log` names the log. In another one, rounds and events are numbered afresh.
    `notes` counts the saved notes, and `pending` the rounds that are decided but not saved. By this
    station's clock, the last round was saved `since_saved_s` ago, and rounds come every `pace_s`.
    `stalls` gives the cause for each part of this station that is stuck or damaged. `warning` repeats those
    that `reason` does not give, and says if this station's site folder has edits that no revision holds.
    `now` is the true time, if rounds are dated by it. `cannot_alarm` warns of the channels on whose readings
    the latest revision can raise no alarm, and of sensors whose rounds keep having too few readings, in a
    channel with `due_seconds`. `late` counts the saved late verdicts.
    `indexing`: it answers for rounds already, and `serving` only waits for its alarms to be worked out.
    `records_lag_s` is how far the rounds' times are behind `now` because the loggers' clocks are slow.
    `undeclared` has the last 20 settings that a feed has worked out for sources without a declaration.
    `stale`: it is not `serving`, but answers with what it has saved, and marks that as stale.
    `stations` are the log's members. One of three may be `left_out`, and then has no vote.
    Beside a mesh, `fed` counts the saved rounds of the fed channels, and `last_fed` is the time of the last.
    `feed_standstill` says why no more are made.
    """

    name: str
    leader: str | None
    pair: list[str]
    last_saved: int | None
    saving: bool
    serving: bool
    term: int = 0
    pending: int = 0
    notes: int = 0
    awaiting: tuple[str, ...] = ()
    reason: str | None = None
    warning: str | None = None
    since_saved_s: float | None = None
    pace_s: float | None = None
    stalls: dict[Part, str] = field(default_factory=dict)
    log: str | None = None
    now: str | None = None
    cannot_alarm: tuple[str, ...] = ()
    late: int = 0
    indexing: bool = False
    records_lag_s: float = 0
    undeclared: tuple[str, ...] = ()
    stale: bool = False
    stations: tuple[str, ...] = ()
    left_out: str | None = None
    disk: DiskSpace | None = None
    fed: int = 0
    last_fed: str | None = None
    feed_standstill: str | None = None


@dataclass(frozen=True)
class Ranked:
    """A reading, and the gap to its k-th nearest other reading."""

    sensor: str
    value: float
    distance: float


@dataclass(frozen=True)
class Outlier(Ranked):
    """`certain`: it stays a threshold outlier whatever the unreached sensors read."""

    certain: bool


@dataclass(frozen=True)
class NamedReading:
    """A sensor's reading in one round."""

    sensor: str
    value: float


@dataclass(frozen=True)
class Breach:
    """The covered `sensors` that read beyond one `limit`, and the `furthest` eight of their readings."""

    limit: LimitName
    sensors: list[str]
    furthest: list[NamedReading]


@dataclass(frozen=True)
class Verdict:
    """One channel's lists, from the greatest distance down, and the limits that a reading is `beyond`."""

    too_few: bool
    threshold: list[Outlier]
    top: list[Ranked]
    beyond: list[Breach] = field(default_factory=list)


@dataclass(frozen=True)
class PendingRound:
    """A round that is decided but not saved. It may still change, and its number is a forecast.

    `clock` and `tick` are its name: the id of the gateways' clock, and that clock's count of rounds.
    `lost_relays` were not heard. Relays measure nothing, so they are in no other list and in no count.
    One that is `fed` is of the fed channels beside a mesh, and says nothing of the others.
    """

    round: int
    time: str
    status: RoundStatus
    reason: str | None
    decided_after_s: float | None
    covered: int
    revision: int
    unreached: list[str]
    no_reading: list[str]
    channels: dict[str, Verdict]
    clock: int = field(default=0, kw_only=True)
    tick: int = field(default=-1, kw_only=True)
    lost_relays: list[str] = field(default_factory=list, kw_only=True)
    fed: bool = field(default=False, kw_only=True)

    def __post_init__(self) -> None:
        if self.tick < 0:  # In a file from before rounds had names.
            object.__setattr__(self, "tick", self.round)


@dataclass(frozen=True)
class Round(PendingRound):
    """A saved round, or a saved late verdict. It never changes."""

    previous: str
    digest: str


@dataclass(frozen=True)
class RoundsOutline:
    """The exact and evenly spaced rounds from `first`, at `time`, up to the `last`, which is given whole.

    They have its revision, and its channels with too few readings. In none of them is a part blind.
    Before the last, so many were `complete`, and so many `missed` each sensor. The `thinnest` round lacked
    `most_missed`. Each outlier is `listed` with its channel, and its last round, value and distance.
    """

    first: int
    time: str
    last: Round
    complete: int
    missed: dict[str, int]
    thinnest: int
    most_missed: int
    listed: dict[str, tuple[str, int, float, float]]

    @property
    def rounds(self) -> int:
        """Before the last."""
        return self.last.round - self.first


@dataclass(frozen=True)
class SensorRange:
    """So many `sensors` that follow each other in the roster, from the `first` to the `last`."""

    first: str
    last: str
    sensors: int


@dataclass(frozen=True)
class RangedBreach(Breach):
    """A `Breach` with its sensors as ranges."""

    sensors: list[SensorRange]  # type: ignore[assignment]


@dataclass(frozen=True)
class RangedVerdict(Verdict):
    """A `Verdict` with the sensors beyond its limits as ranges."""

    beyond: list[RangedBreach] = field(default_factory=list)  # type: ignore[assignment]


@dataclass(frozen=True)
class RangedRound(Round):
    """A `Round` with each list of sensors as ranges, so that its size does not grow with the site's."""

    unreached: list[SensorRange]  # type: ignore[assignment]
    no_reading: list[SensorRange]  # type: ignore[assignment]
    channels: dict[str, RangedVerdict]  # type: ignore[assignment]
    lost_relays: list[SensorRange] = field(default_factory=list, kw_only=True)  # type: ignore[assignment]


@dataclass(frozen=True)
class Place:
    """A sensor or gateway, and where it is in metres."""

    name: str
    number: int
    position: Position


@dataclass(frozen=True)
class ChannelInfo:
    """`threshold` is d, rounded up to whole steps. The `limits` are rounded inwards.

    Its values, and so its limits, are `raw`, `zeroed` by the sensors' `zero`, or `compensated` by their
    `zero + per_kelvin * temperature`. The files of an earlier release do not say which.
    A channel that is `fed` beside a mesh is in the fed rounds, and in no others.
    """

    name: str
    unit: str
    resolution: float
    k: int
    threshold: float | None
    top: int | None
    limits: dict[LimitName, float] = field(default_factory=dict)
    values_are: Literal["raw", "zeroed", "compensated"] | None = None
    fed: bool = False


@dataclass(frozen=True)
class SiteInfo:
    """The site under one `revision`. `stations` gives each station's URL by name.

    `interval_seconds` is the site's time from one round to the next. Records that were logged by the hour are
    played one a round, so it may exceed `round_seconds`. `slow` is as in its `Revision`.
    Fed channels beside a mesh have rounds of `fed_seconds`, and `fed_sensors` of all the `sensors`.
    A site is `wired` if it has no radios.
    """

    name: str
    round_seconds: float
    sensors: int
    channels: list[ChannelInfo]
    gateways: list[Place]
    stations: dict[str, str]
    revision: int = 0
    interval_seconds: float | None = None
    slow: list[tuple[int, int, int]] = field(default_factory=list)
    fed_seconds: float | None = None
    fed_sensors: int = 0
    wired: bool = False


@dataclass(frozen=True)
class Revision:
    """A saved state of the site, with its `changes` from the one before in plain words.

    `round` is the first that was judged under it, and `time` is that round's. Both are null until there is
    one, and stay so if the next revision came first. `operator` saved it. `ended_alarms` has the ids of the
    first 1,000 of the `ended_count` that it has ended so far. Both are null while the station works out its
    alarms. `ended_sensors` names the first sensor of each of those alarms.
    `channel_sensors` counts the sensors of each channel. It closed the period of learning of those that have
    `learned`, which are given by number. Each of `slow` is a range of sensors and the rounds between their
    due readings. `dead_limits` has the limits that lie outside their channel's range.
    `value_ranges` has each channel's range less the median of its sensors' zeros, or null without one.
    `learning` are those whose period is open under it, and it has changed the baselines of `rebased`.
    In what 0.4.0 wrote, these three are empty. `drift` has that setting in words, for each channel with one.
    """

    revision: int
    round: int | None
    time: str | None
    changes: list[str]
    comment: str
    sensors: int
    channels: list[ChannelInfo]
    operator: str = ""
    ended_alarms: list[str] | None = None
    ended_count: int | None = None
    ended_sensors: dict[str, str] = field(default_factory=dict)
    channel_sensors: dict[str, int] = field(default_factory=dict)
    learned: list[tuple[int, int]] = field(default_factory=list)
    slow: list[tuple[int, int, int]] = field(default_factory=list)
    dead_limits: dict[str, list[LimitName]] = field(default_factory=dict)
    value_ranges: dict[str, tuple[float, float] | None] = field(default_factory=dict)
    learning: list[tuple[int, int]] = field(default_factory=list)
    rebased: list[tuple[int, int]] = field(default_factory=list)
    drift: dict[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class Preview:
    """How some files differ from the latest revision, which is `base` and has this `comment`."""

    base: int
    comment: str
    changes: list[str]


@dataclass(frozen=True)
class Layout:
    """The sensors in columns, to 0.1 m. `channel` is an index into the site's channels, or -1 for a relay.

    `numbers` rises. It holds every sensor of a site of up to 100,000, and an even sample of a larger one.
    `retired` names the sensors that earlier revisions had, and this one lacks.
    """

    numbers: list[int]
    names: list[str]
    channel: list[int]
    x: list[float]
    y: list[float]
    z: list[float]
    retired: list[str] = field(default_factory=list)


@dataclass(frozen=True)
class SensorSet:
    """`count` sensors, as rising half-open `ranges` of numbers, with the `names` of the first 20.

    Beyond 20,000 ranges (1,000 in an alarm) `exact` is false, and `ranges` is an even sample of them.
    """

    count: int
    ranges: list[tuple[int, int]]
    exact: bool
    names: list[str]


@dataclass(frozen=True)
class Flag:
    """A reading that is a `threshold` outlier, or has a `rank` (from 1) in the top list, or both."""

    sensor: str
    number: int
    position: Position
    value: float
    distance: float
    threshold: bool
    certain: bool | None
    rank: int | None


@dataclass(frozen=True)
class Bucket:
    """`count` readings from `low` to `high`, both included, and what the station did with them.

    `at_least`: relays stopped counting this crowded bucket, so it may hold more.
    """

    low: float
    high: float
    count: int
    at_least: bool
    fate: Literal["pruned", "refined", "pulled"]


@dataclass(frozen=True)
class BreachView:
    """A `Breach` of bounded size."""

    limit: LimitName
    sensors: SensorSet
    furthest: list[NamedReading]


@dataclass(frozen=True)
class ChannelView:
    """The first 2,000 `flags` of `flagged`, from the greatest distance down, and the histogram."""

    too_few: bool
    outliers: int
    flagged: int
    flags: list[Flag]
    buckets: list[Bucket]
    settings: ChannelInfo
    beyond: list[BreachView] = field(default_factory=list)


@dataclass(frozen=True)
class RoundView:
    """A saved round for drawing: bounded in size, with positions, and with the reasons for its verdict."""

    round: int
    time: str
    status: RoundStatus
    reason: str | None
    decided_after_s: float | None
    covered: int
    revision: int
    unreached: SensorSet
    no_reading: SensorSet
    passes: int
    channels: dict[str, ChannelView]
    digest: str
    lost_relays: SensorSet


@dataclass(frozen=True)
class Histogram:
    buckets: list[Bucket]


@dataclass(frozen=True)
class Histograms:
    """That part of a `RoundView`."""

    round: int
    revision: int
    status: RoundStatus
    channels: dict[str, Histogram]


@dataclass(frozen=True)
class Tally:
    """A saved round in numbers. `outliers` counts the threshold outliers of all channels."""

    round: int
    time: str
    status: RoundStatus
    outliers: int
    unreached: int


@dataclass(frozen=True)
class Action:
    """What an operator did after `round`, and when by the site's time.

    A shelving ends with the first round from `until` on, which was expected to be `until_round`.
    That of a fed alarm beside a mesh has no such number.
    """

    change: Literal[ActionKind, WorksKind]
    round: int
    time: str
    operator: str
    comment: str
    until_round: int | None = None
    until: str | None = None


@dataclass(frozen=True)
class Reading:
    """What raised an alarm. One that an earlier release raised may lack its `distance`."""

    sensor: str
    value: float
    distance: float | None
    certain: bool


@dataclass(frozen=True)
class Excursion:
    """How many of a `limit` alarm's `sensors` have been beyond each limit, as of its raising in `round`.

    `furthest` is the furthest reading of its sensors then. The alarm's values are that sensor's. `newest` is
    the furthest of those that brought that raising about.
    """

    round: int
    time: str
    sensors: dict[LimitName, int]
    furthest: NamedReading | None
    newest: NamedReading | None = None


@dataclass(frozen=True)
class BeyondNow:
    """An active `limit` alarm's sensors that were beyond a limit when last read, and the `furthest`."""

    sensors: SensorSet
    limits: dict[LimitName, int]
    furthest: NamedReading | None


@dataclass(frozen=True)
class SensorDrift:
    """A sensor's raw median on a `day`, which lay over `allowed` from what its past made `expected`.

    That is by a line which rises `per_kelvin`, at that day's `temperature`.
    """

    sensor: str
    channel: str
    unit: str
    day: str
    value: float
    expected: float
    allowed: float
    temperature: float | None
    per_kelvin: float


@dataclass(frozen=True)
class Escalation:
    """An alarm was raised again, because its reading had left its deadband, or it had failed again."""

    round: int
    time: str
    reading: Reading
    settings: ChannelInfo | None = None


@dataclass(frozen=True)
class Sample:
    """A sensor's value at one time. Its `zero + per_kelvin * temperature` is already subtracted."""

    round: int
    time: str
    value: float
    zero: float
    settings: ChannelInfo
    per_kelvin: float = 0


@dataclass(frozen=True)
class AlarmValues:
    """An outlier's value `before` it moved, the one that `raised` it, and the `latest`."""

    before: Sample | None
    raised: Sample
    latest: Sample


@dataclass(frozen=True)
class Alarm:
    """One episode.

    `new`: active and not acknowledged. `standing`: active and acknowledged. `returned`: cleared before
    anyone acknowledged it. `shelved`: hidden for a set time. `closed`: over, and only in histories.

    An `outlier` alarm has a `place`, a `channel`, and the reading that raised it. The other kinds stand for
    all the sensors that went missing, or reported a low battery, together. `sensors` holds those of which
    that is still so, or, once the alarm has cleared, those that raised it. `raised_for` counts the latter.

    A `limit` alarm has a `channel`, all `sensors` that have raised it, and what they were `beyond`.
    A `drift` alarm has the `drifts` of its furthest 200 sensors, and their `channel` if they share one.
    One that is `fed` goes by the rounds of a feed beside the mesh. It bears the mesh's last round.

    `severity` counts from 1, and `escalated` tells when it last rose. `acknowledged` is the first
    acknowledgement since then, and `shelved` is the shelving that holds the alarm now. `actions` has the last
    20 actions on it, the oldest first.

    `settings` are the channel's when the reading was taken. An alarm that was `ended_by_revision` has the
    `reason` in words.

    `value` is an outlier's latest, and was read under `value_settings`. The alarm is `uncertain` until a
    round has proved that no unreached sensor could make it ordinary. It stays active until it is reset.
    While it is `resettable`, `reason` says why, and `values` has what to judge it by. Only earlier releases
    named the sensors that it was `hidden_by`. Verdicts that came too late for a number raised a `late` one.
    It is `disproved`, and can be reset, if a fuller verdict has overruled the listings that raised it.

    Of one that is `resettable`, `back` says whether its values have come back, and `back_reason` says why.
    An outlier's `move` is then how far it lies from where it should, with its channel's heat taken out.
    """

    id: str
    kind: AlarmKind
    state: AlarmState
    raised_round: int
    raised: str
    cleared_round: int | None
    cleared: str | None
    sensors: SensorSet
    place: Place | None
    channel: str | None
    reading: Reading | None
    severity: int
    escalated: Escalation | None
    acknowledged: Action | None
    shelved: Action | None
    actions: list[Action]
    settings: ChannelInfo | None = None
    ended_by_revision: int | None = None
    reason: str | None = None
    value: float | None = None
    uncertain: bool = False
    hidden_by: list[str] = field(default_factory=list)
    raised_for: int = 1
    value_settings: ChannelInfo | None = None
    resettable: bool = False
    values: AlarmValues | None = None
    late: bool = False
    beyond: Excursion | None = None
    beyond_now: BeyondNow | None = None
    disproved: bool = False
    back: Back | None = None
    back_reason: str | None = None
    drifts: list[SensorDrift] = field(default_factory=list)
    fed: bool = False
    move: float | None = None


@dataclass(frozen=True)
class AlarmList:
    """The alarms after `round` and `notes` notes: new, standing, shelved, returned; the newest first.

    `counts` gives the number in each of these states, however many are listed. `resettable` counts
    those that can be reset. The answer to a `partial` reset names those that it has left in `not_reset`.
    It is `stale` if the station could not make sure that it has all that is saved at the others.
    """

    round: int | None
    notes: int
    counts: dict[str, int]
    alarms: list[Alarm]
    resettable: int = 0
    not_reset: list[str] = field(default_factory=list)
    stale: bool = False


@dataclass(frozen=True)
class Period:
    """The works with this `id` last from `start` up to `end`."""

    id: int
    start: str
    end: str


@dataclass(frozen=True)
class Change:
    """One change of an alarm. `shelved` and `severity` are the alarm's, just after it.

    `escalated`: the alarm was `raised` before, and `reading` is the new one. Otherwise `reading` and
    `sensors` are those that first raised it. The changes `not_saving` and `disk_filling`, each with its
    `reason`, and `saving_again` are about a station, and have the kind `saving`.

    `settings` are the channel's when the reading was taken. A `cleared` that came about through a revision
    names it in `ended_by_revision`, and has the `reason` in words.

    `value`, `uncertain` and `hidden_by` are the alarm's, just after the change. `confirmed` ends its being
    uncertain, and `hidden` says that it can be reset, with the `reason`. Late verdicts raised a `late` one.

    `place` is an outlier's, and `places` are those of the named `sensors`.

    `merged` says that an id which went ahead to the webhook is another name of the alarm `same_as`.

    The kind `works` is about no alarm. It has the `works`, their `sensors`, and the `action` on them.
    """

    change: Literal[ChangeKind, UnsavedKind]
    alarm: str
    kind: Literal[AlarmKind, "saving", "works"]
    round: int
    time: str
    shelved: bool
    severity: int
    escalated: bool
    sensors: SensorSet
    channel: str | None
    reading: Reading | None
    action: Action | None
    reason: str | None
    settings: ChannelInfo | None = field(default=None, kw_only=True)
    ended_by_revision: int | None = field(default=None, kw_only=True)
    value: float | None = field(default=None, kw_only=True)
    value_settings: ChannelInfo | None = field(default=None, kw_only=True)
    uncertain: bool = field(default=False, kw_only=True)
    hidden_by: list[str] = field(default_factory=list, kw_only=True)
    late: bool = field(default=False, kw_only=True)
    disproved: bool = field(default=False, kw_only=True)
    beyond: Excursion | None = field(default=None, kw_only=True)
    place: Place | None = field(default=None, kw_only=True)
    places: list[Place] = field(default_factory=list, kw_only=True)
    works: Period | None = field(default=None, kw_only=True)
    same_as: str | None = field(default=None, kw_only=True)
    drifts: list[SensorDrift] = field(default_factory=list, kw_only=True)
    fed: bool = field(default=False, kw_only=True)


@dataclass(frozen=True)
class Event(Change):
    """A saved change. `number` counts them from 1. An action has its `operator` and `comment`.

    Where an outlier's alarm is `raised`, `neighbours` are the sensors against which its trend is read.
    """

    number: int
    operator: str | None
    comment: str | None
    neighbours: list[str] = field(default_factory=list)


@dataclass(frozen=True)
class Delivery:
    """The body of a webhook's request. `log` names the log, within which an alarm's id is unique.

    If it is `saved`, `sequence` rises, with gaps, and a repeat has the same content. If not, `sequence` is
    below that of every saved delivery that the receiver has yet to get.
    """

    site: str
    log: str | None
    sequence: int
    saved: bool
    changes: list[Change]


@dataclass(frozen=True)
class Run:
    """A sensor was in one list in both these rounds, and no round between them showed otherwise."""

    kind: Literal["threshold", "top", "unreached", "no_reading"]
    first_round: int
    last_round: int
    first: str
    last: str


@dataclass(frozen=True)
class Battery:
    """The charge that a sensor had left when it last reported by radio, in `round`.

    An empty battery cannot report. So a low one whose sensor is now unreached counts as `dead`.
    """

    place: Place
    left_share: float
    left_mah: float
    round: int
    time: str
    unreached_since: str | None = None
    dead: bool = False


@dataclass(frozen=True)
class Batteries:
    """`reported` sensors have ever reported. The last reports of `low` of them leave `low_share` or less.

    `dead` counts those of the low ones that are dead.
    """

    reported: int
    low: int
    low_share: float
    lowest: list[Battery]
    dead: int = 0


@dataclass(frozen=True)
class SensorHistory:
    """A sensor's runs and alarms as of `round`, the newest first. For older runs, pass `next` as `before`.

    Runs are of the log's rounds, so a sensor has none while it is `fed` beside a mesh.
    """

    place: Place
    channel: str
    round: int | None
    runs: list[Run]
    next: int | None
    alarms: list[Alarm]
    battery: Battery | None
    retired: bool = False
    fed: bool = False


@dataclass(frozen=True)
class SensorValue:
    """`distance` is null where the round's counts only bound it, as they do in a crowd."""

    round: int
    time: str
    channel: str
    value: float
    distance: float | None


@dataclass(frozen=True)
class ChannelValues:
    """In columns."""

    sensors: list[str]
    values: list[float]
    distances: list[float | None]


@dataclass(frozen=True)
class Line:
    """What a sensor has learned: its raw `level` at `middle_c`, and its slope. Null is not known.

    The slope rests on `span_k` of its temperatures, which ran from `low_c` to `high_c`. Its medians had that
    `scatter` about the line, and `raw_scatter` without it. The share `lacking` of its readings had no
    temperature.
    """

    sensor: str
    level: float | None
    middle_c: float | None
    per_kelvin: float | None
    span_k: float | None
    low_c: float | None
    high_c: float | None
    scatter: float | None
    raw_scatter: float | None
    lacking: float | None


@dataclass(frozen=True)
class RoundValues:
    """Every exact value that is saved for a round: its lists', the watched sensors', and others that came.

    It includes those that late verdicts have added. Any of another time or revision come in a further one
    with the same `round`. A sensor with a second value for one time is listed again.
    """

    round: int
    time: str
    channels: dict[str, ChannelValues]
    lines: list[Line] = field(default_factory=list)
    revision: int | None = None
    """Null from a release before 0.5.0."""

    def of(self, sensor: str) -> SensorValue | None:
        """Its first value."""
        return next(self.all_of(sensor), None)

    def all_of(self, sensor: str) -> Iterator[SensorValue]:
        for name, channel in self.channels.items():
            at = -1
            for _ in range(channel.sensors.count(sensor)):
                at = channel.sensors.index(sensor, at + 1)
                yield SensorValue(self.round, self.time, name, channel.values[at], channel.distances[at])


@dataclass(frozen=True)
class Series:
    """One sensor in each round of a trend. Null where nothing is saved."""

    place: Place
    values: list[float | None]
    distances: list[float | None]


@dataclass(frozen=True)
class Trend:
    """One round in every `step`, and the last. The first series is the sensor's; its neighbours' follow.

    `thresholds` has the channel's d in each of these rounds. `after_standstill` has those of them to which
    no line should be drawn. A round comes again for a late reading of another time, and for a second value.
    """

    channel: str
    step: int
    rounds: list[int]
    times: list[str]
    series: list[Series]
    thresholds: list[float | None] = field(default_factory=list)
    after_standstill: list[int] = field(default_factory=list)


@dataclass(frozen=True)
class Signature:
    """Who did something, when by the site's time, and why."""

    time: str
    operator: str
    comment: str


@dataclass(frozen=True)
class Watched:
    """A sensor that is `pinned`, has an active outlier `alarm`, or is a `neighbour` of such a one.

    A `witness` shows what heat does to a channel that has such an alarm.
    """

    place: Place
    channel: str
    why: Literal["pinned", "alarm", "neighbour", "witness"]
    pin: Signature | None


@dataclass(frozen=True)
class PinChange:
    """An operator has pinned a sensor or, unless `pinned`, has unpinned it."""

    sensor: str
    pinned: bool
    time: str
    operator: str
    comment: str


@dataclass(frozen=True)
class Region:
    """A box, in metres and with its faces. It has no limit along an axis that is null."""

    x: tuple[float, float] | None = None
    y: tuple[float, float] | None = None
    z: tuple[float, float] | None = None


@dataclass(frozen=True)
class Works:
    """`sensors` are out of service in the rounds from `start` up to `end`, unless someone `ended` that early.

    They are those that were named, and those in the `region`. `over_round` is the first round after them,
    once they have been ended or a round has passed their end.
    """

    id: int
    state: Literal["planned", "active", "over"]
    start: str
    end: str
    sensors: SensorSet
    region: Region | None
    planned: Signature
    ended: Signature | None
    over_round: int | None = None


@dataclass(frozen=True)
class Absence:
    """The sensors numbered from `start` up to `stop` have been absent since `first_round`."""

    start: int
    stop: int
    first_round: int
    first: str


@dataclass(frozen=True)
class Absences:
    """The absences that last as of `round`, by rising number. Unless `whole`, only the 20,000 longest."""

    round: int | None
    unreached: list[Absence]
    no_reading: list[Absence]
    whole: bool


@dataclass(frozen=True)
class Load:
    """A sensor's charge a round without one-off costs, and how long a full battery and its own will last."""

    place: Place
    radio_uc: float
    total_uc: float
    life_years: float
    years_left: float


@dataclass(frozen=True)
class MeshHealth:
    """The meters of the `sensors` on the `hosts` that are reporting. Figures are null before any report.

    `share_of_raw` is air bytes over raw collection's since the hosts started, and `recent_shares` gives it
    for single rounds, as (round, share). `busiest` goes by radio charge; `worst` runs out first.
    `single_parents` holds the first 100 of the sensors with only one surveyed neighbour nearer the gateway.
    Every charge is a mean over at least `metered_rounds`. Lives assume that no relay is ever relieved.
    `life_too_short` says that one is under three years. While the record is too short to show each relay's
    lasting share, `assumes_turns` is true, and it says so only if the life is far too short even so.
    `empty` counts the batteries that have run out, which have no life here.

    `batteries` rests on the sensors' saved reports, not on the meters. It is null until the station has
    caught up.
    """

    round: int | None
    metered_rounds: int
    assumes_turns: bool
    hosts: int
    sensors: int
    share_of_raw: float | None
    recent_shares: list[tuple[int, float]]
    median_radio_uc: float | None
    busiest: list[Load]
    worst: Load | None
    single_parent_count: int
    single_parents: list[Place]
    batteries: Batteries | None = None
    life_too_short: bool = False
    empty: int = 0


@dataclass(frozen=True)
class Download:
    """A readings file dates `first_round` at `start_ms`, in Unix milliseconds, and the others from there."""

    first_round: int
    start_ms: int
    interval_seconds: float


@dataclass(frozen=True)
class Intervals:
    """A round stands for the interval of the download that gave it its time, or else for `round_seconds`.

    That is not known of the first `former_rounds`, which versions up to 0.2.0 saved.
    """

    former_rounds: int
    downloads: list[Download]


@dataclass(frozen=True)
class Overview:
    """What a report tells besides rounds and alarms, as of the last round. A run keeps it in `site.json`."""

    name: str
    round_seconds: float
    sensors: int
    channels: list[ChannelInfo]
    batteries: Batteries
    interval_seconds: float | None = None
    works: list[Works] = field(default_factory=list)
    intervals: Intervals | None = None
    fed_seconds: float | None = None
    fed_sensors: int = 0

    @classmethod
    def of(
        cls, site: SiteInfo, batteries: Batteries, works: list[Works], intervals: Intervals | None
    ) -> "Overview":
        head = site.name, site.round_seconds, site.sensors, site.channels
        return cls(
            *head, batteries, site.interval_seconds, works, intervals, site.fed_seconds, site.fed_sensors
        )
