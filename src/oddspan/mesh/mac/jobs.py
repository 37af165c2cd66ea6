"""Several jobs on one radio. Each is firmware in small: a generator of steps.

Steps run in the order of their slots. Where two want one slot, a SEND beats a LISTEN, and else the older job
wins, unless it is the `meek` one. The loser, like any step whose slot has passed, gets the result of a lost
frame.
"""

from bisect import bisect_left
from typing import Any, Final, Protocol

from oddspan.mesh.radio import CHARGE, FREQUENCIES, LISTEN, SEND, TAKE_TIME, TELL, WAIT, Steps

PAUSE: Final = -1
"""(PAUSE, slot) -> None. A step for jobs alone: nothing happens until then."""

Job = Steps[Any]


class Clock(Protocol):
    now: int
    """The first slot that is still free."""
    end: int
    """Jobs that have not finished by this slot are dropped."""


class Jobs:
    __slots__ = ("_ready", "_steps", "meek")

    def __init__(self) -> None:
        self._ready: list[tuple[Job, Any]] = []
        self._steps: dict[Job, tuple[int, int, tuple[Any, ...]]] = {}
        """Each job's next slot, its precedence in that slot, and its step."""
        self.meek: Job | None = None

    def start(self, job: Job) -> Job:
        self._ready.append((job, None))
        return job

    def stop(self, job: Job) -> None:
        self._steps.pop(job, None)
        self._ready = [each for each in self._ready if each[0] is not job]

    def run(self, clock: Clock) -> Steps[None]:
        """Until every job has ended."""
        now, steps = clock.now, self._steps
        job: Job | None
        while True:
            while self._ready:
                job, result = self._ready.pop(0)
                clock.now = now
                try:
                    step = job.send(result)
                    while step[0] in (TAKE_TIME, CHARGE):
                        step = job.send((yield step))
                except StopIteration:
                    steps.pop(job, None)
                else:
                    steps[job] = _due(step, job is self.meek)
            clock.now = now
            job, slot, rank, others, waiter = None, clock.end, 0, clock.end, None
            for each, (its_slot, its_rank, its_step) in steps.items():
                if its_slot < slot or (its_slot == slot and its_rank < rank):
                    job, others, slot, rank, step = each, slot, its_slot, its_rank, its_step
                elif its_slot < others:
                    others = its_slot
                if its_step[0] == WAIT and waiter is None:
                    waiter = each
            if job is None:
                steps.clear()
                return
            if waiter is not None:
                now, message = yield WAIT, now, max(now, slot)
                if message is not None or waiter is job:
                    self._ready.append((waiter, (now, message)))
                    continue
            result = None
            if step[0] == LISTEN:
                base, cells = step[1], step[2]
                taken = 1
                if slot >= now:
                    # One step takes all the cells that come before any other job's turn.
                    if waiter is None:
                        taken = bisect_left(cells, (others - base) * FREQUENCIES, 1)
                    result = yield LISTEN, base, cells[:taken]
                    now = (result[0] if result else base + cells[taken - 1] // FREQUENCIES) + 1
                if result is None and taken < len(cells):
                    steps[job] = _due((LISTEN, base, cells[taken:]), job is self.meek)
                    continue
            elif step[0] == PAUSE:
                now = max(now, slot)
            elif step[0] == TELL:
                yield TELL, now, step[2]
            elif slot >= now:
                result = yield step
                now = slot + 1
            self._ready.append((job, result))


def _due(step: tuple[Any, ...], meek: bool) -> tuple[int, int, tuple[Any, ...]]:
    kind = step[0]
    if kind == LISTEN:
        return step[1] + step[2][0] // FREQUENCIES, 2 + meek, step
    return (step[2] if kind == WAIT else step[1]), kind == SEND, step
