"""The exceedances of an earlier release's run or station, which gives only its verdicts."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing
from itertools import chain, count, islice
from typing import Final

from oddspan.api.exceedances import Exceedance
from oddspan.api.intervals import seconds
from oddspan.api.models import Layout, Overview, Revision, Round
from oddspan.exceedances.register import ReadSoFar, Register
from oddspan.exceedances.rule import ALL, NO_ROUND, LimitVerdict, Pacing, Passing, RoundSteps, bits_of
from oddspan.exceedances.shown import shown
from oddspan.log.decision import ranges
from oddspan.settings.schema import AlarmSettings
from oddspan.site.revised import lanes_after

_BATCH: Final = 1000


def exceedances_of(
    rounds: Iterable[Round],
    late: Iterable[Round],
    revisions: Sequence[Revision],
    site: Overview,
    layout: Callable[[int], Layout | None],
) -> Iterator[Exceedance]:
    """As `Register.found` gives them. These sources do not tell `off_rounds`, so its default counts."""
    if not any(channel.limits for revision in revisions for channel in revision.channels):
        return
    known: dict[str, int] = {}
    for own in filter(None, (layout(each.revision) for each in revisions)):
        known.update(zip(own.names, own.numbers, strict=True))
    numbers = defaultdict(count(max(known.values(), default=-1) + 1).__next__, known)
    units = [{channel.name: channel.unit for channel in each.channels} for each in revisions]
    lanes = list[dict[str, int]]()
    for channels in map(list, units):
        lanes.append(dict(zip(channels, lanes_after(lanes[-1] if lanes else {}, channels), strict=True)))
    pace = AlarmSettings().off_rounds, site.round_seconds, site.interval_seconds or site.round_seconds
    pacings, steps = [Pacing.of(*pace, each.slow) for each in revisions], RoundSteps()

    def bits(names: Iterable[str]) -> int:
        return bits_of(ranges(numbers[name] for name in names))

    def limit_verdict(verdict: Round, round: int) -> LimitVerdict:
        nonlocal steps
        passings = [
            Passing(
                name,
                lanes[verdict.revision][name],
                units[verdict.revision][name],
                each.limit,
                bits(each.sensors),
                [(numbers[reading.sensor], reading.value) for reading in each.furthest],
            )
            for name, channel in verdict.channels.items()
            for each in channel.beyond
        ]
        is_exact = verdict.status in ("complete", "partial")
        unread = bits([*verdict.unreached, *verdict.no_reading]) if is_exact else ALL
        read = ~unread & (1 << max(numbers.values(), default=-1) + 1) - 1
        time_ms, step_ms = int(1000 * seconds(verdict.time) + 0.5), 0
        if round != NO_ROUND:
            steps = steps.then(time_ms, round if verdict.tick < 0 else verdict.tick)
            step_ms = steps.shortest_ms
        return LimitVerdict(
            time_ms, round, verdict.revision, passings, read, pacings[verdict.revision], step_ms
        )

    found = chain(
        (limit_verdict(each, each.round) for each in rounds), (limit_verdict(each, NO_ROUND) for each in late)
    )
    with closing(Register.in_memory()) as register:
        while batch := list(islice(found, _BATCH)):
            register.file(batch, ReadSoFar())
        names = {number: name for name, number in numbers.items()}
        for burst in register.found():
            yield shown(burst, names.__getitem__, lambda revision: revisions[revision].channels)
