"""Where saved rounds, values, events and alarms are read from, each as the JSON that a station serves."""

from collections import deque
from collections.abc import Iterator
from itertools import groupby, islice, takewhile
from pathlib import Path
from typing import TYPE_CHECKING, Final, Protocol

import msgspec

from oddspan.api.archive import ArchiveQuery
from oddspan.api.models import ChannelValues, Histograms, Overview, Round, RoundValues, Verdict
from oddspan.api.periods import EVER_MS, NEVER_MS, stretches_in
from oddspan.api.served import decode, round_of
from oddspan.api.times import time_ms_of
from oddspan.errors import UserError
from oddspan.exports.tables import write_lines
from oddspan.runtime.files import written_whole

if TYPE_CHECKING:
    import polars as pl

RUN_FILES: Final = {what: f"{what}.jsonl" for what in ("rounds", "values", "events", "alarms", "revisions")}
RUN_FILES.update(site="site.json", layouts="layouts.jsonl", histograms="histograms.jsonl")
RUN_FILES.update(histories="histories.jsonl", snapshots="snapshots.jsonl", exceedances="exceedances.jsonl")
RUN_FILES.update(archive="archive.parquet", fed="fed.jsonl", fed_values="fed-values.jsonl")
_AS_BEFORE: Final = b"null"
"""In place of a layout that its revision has not changed."""


class ResultSource(Protocol):
    """Every method raises UserError if it cannot read."""

    def saved(self) -> int:
        """How many rounds."""

    def period(self, since_ms: int, until_ms: int) -> list[range]:
        """The rounds with such times. The end is not included."""

    def rounds(self, wanted: range) -> Iterator[bytes]: ...

    def outlines(self, wanted: range) -> Iterator[bytes]:
        """Those that begin in these rounds, in order. It may have none."""

    def values(self, wanted: range, span_ms: tuple[int, int] = EVER_MS) -> Iterator[bytes]:
        """At least one `RoundValues` for each round. It may leave out those of other times.

        Here `wanted` may have a step, if there is no span.
        """

    def histograms(self, wanted: range) -> Iterator[bytes]:
        """Of a few of these rounds, as `Histograms` or a wider model. It may have none."""

    def late(self, values: bool = False) -> Iterator[bytes]:
        """The late verdicts, or their `values`, in the order in which they were saved."""

    def late_rounds(self) -> Iterator[int]:
        """For each late verdict, the round with which its readings are served."""

    def fed(self, since_ms: int, until_ms: int, values: bool = False) -> Iterator[bytes]:
        """The fed rounds of such times, or their `values`, in the order of those. The end is not included."""

    def events(self, first_round: int = 0, open_in: int = 0) -> Iterator[bytes]:
        """It may leave out those before the first round, and as `/api/events` does with `open_in`."""

    def alarms(self) -> Iterator[bytes]:
        """Those that are listed after the last round."""

    def exceedances(self, since_ms: int = -NEVER_MS, until_ms: int = NEVER_MS) -> list[bytes] | None:
        """The last to begin first. It may leave out those of other times. None from an earlier release."""

    def revisions(self) -> Iterator[bytes]: ...

    def histories(self, sensor: str | None = None) -> Iterator[bytes]:
        """Each is a `FetchedHistory`. It may leave out those of other sensors."""

    def snapshots(self) -> Iterator[bytes]: ...

    def archive(self, query: ArchiveQuery) -> Iterator["pl.DataFrame"]:
        """The answer, in at least one part. An earlier release has no medians."""

    def overview(self) -> bytes:
        """An `Overview`."""

    def layout(self, revision: int) -> bytes | None:
        """None if it was not kept."""


class RunSource:
    """The folder that `run` wrote."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def saved(self) -> int:
        return sum(1 for _ in self._lines("rounds"))

    def period(self, since_ms: int, until_ms: int) -> list[range]:
        return stretches_in([*map(time_ms_of, self._lines("rounds"))], since_ms, until_ms)

    def rounds(self, wanted: range) -> Iterator[bytes]:
        return islice(self._lines("rounds"), wanted.start, wanted.stop)

    def outlines(self, wanted: range) -> Iterator[bytes]:
        return iter(())

    def values(self, wanted: range, span_ms: tuple[int, int] = EVER_MS) -> Iterator[bytes]:
        # A round has a further line for each other time of the fed side.
        numbered = ((round_of(each), each) for each in self._lines("values"))
        lines = (each for n, each in takewhile(lambda each: each[0] < wanted.stop, numbered) if n in wanted)
        return (each for each in lines if span_ms == EVER_MS or span_ms[0] <= time_ms_of(each) < span_ms[1])

    def histograms(self, wanted: range) -> Iterator[bytes]:
        return (
            line
            for line in self._any_lines("histograms")
            if decode(line, Histograms, "histogram").round in wanted
        )

    def histories(self, sensor: str | None = None) -> Iterator[bytes]:
        return self._any_lines("histories")

    def snapshots(self) -> Iterator[bytes]:
        return self._any_lines("snapshots")

    def _any_lines(self, what: str) -> Iterator[bytes]:
        """Of a file that earlier releases did not write."""
        return self._lines(what) if (self._folder / RUN_FILES[what]).exists() else iter(())

    def late(self, values: bool = False) -> Iterator[bytes]:
        """In a run one station judges every round, and in order."""
        return iter(())

    def late_rounds(self) -> Iterator[int]:
        return iter(())

    def fed(self, since_ms: int, until_ms: int, values: bool = False) -> Iterator[bytes]:
        lines = self._any_lines("fed_values" if values else "fed")
        return (each for each in lines if since_ms <= time_ms_of(each) < until_ms)

    def events(self, first_round: int = 0, open_in: int = 0) -> Iterator[bytes]:
        return self._lines("events")

    def alarms(self) -> Iterator[bytes]:
        return self._lines("alarms")

    def exceedances(self, since_ms: int = -NEVER_MS, until_ms: int = NEVER_MS) -> list[bytes] | None:
        is_kept = (self._folder / RUN_FILES["exceedances"]).exists()
        return [*self._lines("exceedances")][::-1] if is_kept else None

    def revisions(self) -> Iterator[bytes]:
        return self._lines("revisions")

    def archive(self, query: ArchiveQuery) -> Iterator["pl.DataFrame"]:
        from oddspan.archive.named import RunMedians
        from oddspan.archive.query import answer

        return answer(RunMedians(self._folder / RUN_FILES["archive"]), query)

    def overview(self) -> bytes:
        return b"".join(self._lines("site"))

    def layout(self, revision: int) -> bytes | None:
        if not (self._folder / RUN_FILES["layouts"]).exists():
            return None
        kept = (line for line in islice(self._lines("layouts"), revision + 1) if line != _AS_BEFORE)
        return b"".join(deque(kept, maxlen=1))

    def _lines(self, what: str) -> Iterator[bytes]:
        path = self._folder / RUN_FILES[what]
        try:
            with path.open("rb") as lines:
                yield from filter(None, map(bytes.strip, lines))
        except OSError as error:
            raise UserError(f"cannot read {path}: {error.strerror}") from None


class RoundsOnlySource(RunSource):
    """The folder of a `run` from before there were revisions, which wrote only its rounds."""

    def rounds(self, wanted: range) -> Iterator[bytes]:
        # A later key overrules this one.
        return (line.replace(b"{", b'{"revision":0,', 1) for line in super().rounds(wanted))

    def values(self, wanted: range, span_ms: tuple[int, int] = EVER_MS) -> Iterator[bytes]:
        for line in islice(self.rounds(wanted), 0, None, wanted.step):
            round = decode(line, Round)
            channels = {name: _listed_values(verdict) for name, verdict in round.channels.items()}
            yield msgspec.json.encode(RoundValues(round.round, round.time, channels))

    def _lines(self, what: str) -> Iterator[bytes]:
        if what != "rounds":
            raise UserError(
                f"{self._folder} has no {RUN_FILES[what]}: the version that wrote it kept only rounds, "
                "which `export` reads. For the rest, run the site again"
            )
        return super()._lines(what)


def _listed_values(verdict: Verdict) -> ChannelValues:
    listed = {each.sensor: each for each in (*verdict.threshold, *verdict.top)}
    return ChannelValues(
        list(listed), [each.value for each in listed.values()], [each.distance for each in listed.values()]
    )


def run_source(folder: Path) -> RunSource:
    later = (folder / name for what, name in RUN_FILES.items() if what != "rounds")
    return RunSource(folder) if any(map(Path.exists, later)) else RoundsOnlySource(folder)


def write_run(source: ResultSource, folder: Path) -> None:
    revisions = list(source.revisions())
    alike = groupby(map(source.layout, range(len(revisions))))
    items = {
        "rounds": source.rounds(range(source.saved())),
        "values": source.values(range(source.saved())),
        "histograms": (
            msgspec.json.encode(decode(each, Histograms, "histogram"))
            for each in source.histograms(range(source.saved()))
        ),
        "events": source.events(),
        "alarms": source.alarms(),
        "exceedances": reversed(source.exceedances() or []),
        "revisions": iter(revisions),
        "layouts": (
            each if each and not at else _AS_BEFORE for _, run in alike for at, each in enumerate(run)
        ),
        "site": iter([source.overview()]),
        "histories": source.histories(),
        "snapshots": source.snapshots(),
    }
    if msgspec.json.decode(source.overview(), type=Overview).fed_seconds:
        items.update(fed=source.fed(-NEVER_MS, NEVER_MS), fed_values=source.fed(-NEVER_MS, NEVER_MS, True))
    for what, lines in items.items():
        with written_whole(folder / RUN_FILES[what]) as path:
            write_lines(path, lines)
