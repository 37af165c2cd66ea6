"""When a sensor reports the charge that it has spent, and with it whether its gauge has stuck.

A report travels as a note beside the sensor's reading, so it needs no frame of its own. It is sent for each
so much charge spent, which bounds its share of every battery, and has the hardest workers report most often.
A sensor speaks only in its turn, so that a whole mesh with the same news cannot crowd its readings out.
"""

from math import exp2, log2
from typing import Final, NamedTuple

from oddspan.protocol.radio import CHARGE, Steps
from oddspan.protocol.settings import Settings
from oddspan.site.motion import Motion

PARTS: Final = 10_000
"""A station saves the charge spent in so many parts of a full battery."""
LOW_PARTS: Final = 9_000
"""From here on a battery is low. One that lasts three years then has over three months left."""
_OCTAVE: Final = 256
"""On the air a charge is a logarithm, so 14 bits hold any within 0.14%, whatever the battery."""
_MOST_CODE: Final = 48 * _OCTAVE
_CODE_BITS: Final = 14
"""The gauge's motion takes the other two of a report's bytes."""
_STEP_UC: Final = 2_000_000
"""A leaf spends this in about two days. Half of it would double what the reports cost the relays."""
_LEAST_STEPS: Final = 16
"""In the life of a battery too small for that."""
_NEWS_REPORTS: Final = 2
"""Nobody confirms a report, so one that may raise or end an alarm is repeated in the next turn."""
_ECHO_ROUNDS: Final = range(8, 8192)
"""Within these it is repeated whenever its age has doubled, as the stations may have been down."""
_TURN_SENSORS: Final = 64
_MOST_TURNS: Final = 240
_GOLDEN: Final = 0.6180339887


def code_of(spent_uc: int) -> int:
    return round(_OCTAVE * log2(1 + spent_uc))


def spent_of(code: int) -> int:
    return round(exp2(min(code, _MOST_CODE) / _OCTAVE)) - 1 if code > 0 else 0


def read_reports(codes: list[tuple[int, int]]) -> tuple[list[tuple[int, int]], list[tuple[int, bool]]]:
    """Takes sensors and their reports. Returns an Answer's `charges` and `motions`."""
    parted = [(sensor, *divmod(code, 1 << _CODE_BITS)) for sensor, code in sorted(codes)]
    return (
        [(sensor, spent_of(code)) for sensor, _, code in parted],
        [(sensor, motion == Motion.STUCK) for sensor, motion, _ in parted if motion],
    )


def parts_of(spent_uc: int, capacity_uc: float) -> int:
    return min(PARTS, int(spent_uc * PARTS / capacity_uc))


def spent_between(parts: int, capacity_uc: float) -> tuple[float, float]:
    """The least and the most µC that a saved report can stand for."""
    error = exp2(0.5 / _OCTAVE)
    return parts * capacity_uc / PARTS / error, (parts + 1) * capacity_uc / PARTS * error


def report_step_uc(capacity_uc: float) -> float:
    return min(_STEP_UC, capacity_uc / _LEAST_STEPS)


class LastNews(NamedTuple):
    """What a reporter keeps through a reboot."""

    age: int = _ECHO_ROUNDS.stop
    stuck: bool = False


NO_NEWS: Final = LastNews()


class Reporter:
    __slots__ = (
        "_age",
        "_capacity_uc",
        "_motion",
        "_node",
        "_owed",
        "_seen_uc",
        "_spent_uc",
        "_stuck",
        "_turns",
    )

    def __init__(
        self, node: int, settings: Settings, metered_uc: int = 0, news: LastNews = NO_NEWS, own_uc: float = 0
    ) -> None:
        """`metered_uc` is the charge spent that its flash holds, and `own_uc` any battery of its own."""
        self._seen_uc = metered_uc
        self._node, self._capacity_uc = node, own_uc or settings.capacity_uc
        self._turns = min(_MOST_TURNS, 1 + settings.sensors // _TURN_SENSORS)
        self._spent_uc = self._owed = 0
        self._age = news.age
        """The rounds since it had news that raises or ends an alarm."""
        self._motion: int = Motion.UNKNOWN if news.stuck else Motion.MOVING
        """What the stations take it to be."""
        self._stuck = news.stuck

    @property
    def news(self) -> LastNews:
        return LastNews(self._age, self._stuck)

    def rebooted(self) -> None:
        """It cannot know what it last reported."""
        self._owed, self._motion = _NEWS_REPORTS, Motion.UNKNOWN

    def has_turn(self, number: int) -> bool:
        return not (number - self._node) % self._turns

    def watch(self, spent_uc: int) -> None:
        """Call this in every round, or a new battery may have given as much as the last before it looks."""
        if spent_uc < self._seen_uc:
            self._owed = _NEWS_REPORTS
            if not self._spent_uc:  # It has had no turn since its boot, so the last one may have been low.
                self._age = 0
        self._seen_uc = spent_uc

    def report(self, revised_uc: float = 0, motion: int = Motion.UNKNOWN) -> Steps[int | None]:
        """Call this in its turn. Returns its report, if it has anything to tell."""
        age, self._age = self._age, min(self._age + self._turns, _ECHO_ROUNDS.stop)
        is_echo = self._age in _ECHO_ROUNDS and self._age.bit_length() > age.bit_length()
        if motion not in (Motion.UNKNOWN, self._motion):
            was_stuck, self._stuck = self._stuck, motion == Motion.STUCK
            self._age = 0 if was_stuck or self._stuck else self._age
            self._motion, self._owed = motion, _NEWS_REPORTS
        if revised_uc not in (0, self._capacity_uc):
            self._capacity_uc, self._owed = revised_uc, _NEWS_REPORTS
        before, self._spent_uc = self._spent_uc, (yield (CHARGE,))
        self.watch(self._spent_uc)
        if self._low(self._spent_uc) > self._low(before):
            self._owed = _NEWS_REPORTS
        if self._low(self._spent_uc) != self._low(before):
            self._age = 0
        due = self._owed or is_echo or self._step(before) != self._step(self._spent_uc)
        self._owed = max(0, self._owed - 1)
        return motion << _CODE_BITS | code_of(self._spent_uc) if due else None

    def _low(self, spent_uc: int) -> bool:
        """As a station will see it."""
        return parts_of(spent_of(code_of(spent_uc)), self._capacity_uc) >= LOW_PARTS

    def _step(self, spent_uc: int) -> int:
        """Sensors that spend alike are spread evenly over a step."""
        return int(spent_uc / report_step_uc(self._capacity_uc) + self._node * _GOLDEN % 1)
