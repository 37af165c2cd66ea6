"""What a run leaves behind: each host's part, and the files that the parts add up to."""

import csv
import shutil
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Final, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from oddspan.log.decision import Decision
from oddspan.protocol.life import Basis, Loads
from oddspan.sim.medium import World
from oddspan.sim.meter import Airtime
from oddspan.sim.trace import ACKS, ACTIONS, COLUMNS, ROW, Rows, Trace
from oddspan.site.history import History
from oddspan.site.model import Site

TRACE_FILE: Final = "trace.parquet"
OUTPUT_FILES: Final = "radio.csv", "meters.csv", TRACE_FILE
_PART: Final = "part.npz"
_TRACE: Final = "trace"


class RadioRow(NamedTuple):
    round: int
    air_bytes: int
    payload_bytes: int
    frames: int
    raw_bytes: int


@dataclass(frozen=True)
class MeterTotals:
    """The meters of some sensors, or of all, and what was sent around them."""

    sensors: NDArray[np.int64]
    rounds: int
    """How many rounds the meters cover."""
    radio_uc: NDArray[np.float64]
    total_uc: NDArray[np.float64]
    airtime: list[Airtime]
    loads: Loads
    basis: Basis
    """These two take in the warm-up."""
    empty: int
    """How many batteries are."""
    trace: Callable[[int], Rows] | None = None
    """Gives a round's rows."""

    @classmethod
    def of(
        cls,
        world: World,
        airtime: list[Airtime],
        rows: Callable[[int], Rows] | None,
        rings: NDArray[np.int64] | None = None,
        shift_rounds: int = 0,
    ) -> "MeterTotals":
        rounds, radio_uc, total_uc = world.meters.read()
        sensors, record = np.array(world.nodes[: len(radio_uc)], np.int64), world.meters.record
        loads = record.loads(sensors, np.zeros_like(sensors) if rings is None else rings)
        basis, empty = Basis(record.rounds, shift_rounds), int(world.meters.empty().sum())
        return cls(sensors, rounds, radio_uc, total_uc, airtime, loads, basis, empty, rows)

    def save(self, folder: Path) -> None:
        np.savez(
            folder / _PART,
            *self.loads,
            counts=[self.basis.rounds, self.basis.shift_rounds, self.empty],
            sensors=self.sensors,
            rounds=self.rounds,
            radio_uc=self.radio_uc,
            total_uc=self.total_uc,
            airtime=np.frombuffer(msgspec.msgpack.encode(self.airtime), np.uint8),
        )

    @classmethod
    def load(cls, folder: Path) -> "MeterTotals":
        def rows(round: int) -> Rows:
            with np.load(folder / _TRACE / f"{round}.npz") as saved:
                return np.asarray(np.rec.fromarrays([saved[name] for name in COLUMNS], dtype=ROW))

        with np.load(folder / _PART) as saved:
            airtime = msgspec.msgpack.decode(saved["airtime"].tobytes(), type=list[Airtime])
            traced = rows if (folder / _TRACE).is_dir() else None
            meters = saved["sensors"], int(saved["rounds"]), saved["radio_uc"], saved["total_uc"]
            loads = Loads._make(saved[f"arr_{column}"] for column in range(len(Loads._fields)))
            *basis, empty = saved["counts"].tolist()
            return cls(*meters, airtime, loads, Basis(*basis), empty, traced)


def start_part(folder: Path, traced: bool) -> Trace | None:
    """Clear what an earlier run left in `folder`. The trace, if any, goes there round by round."""
    (folder / _PART).unlink(missing_ok=True)
    if (folder / _TRACE).exists():
        shutil.rmtree(folder / _TRACE)
    if not traced:
        return None
    (folder / _TRACE).mkdir()

    def save(round: int, rows: Rows) -> None:
        columns = {name: rows[name] for name in COLUMNS}
        np.savez_compressed(folder / _TRACE / f"{round}.npz", allow_pickle=False, **columns)

    return Trace(save)


def merge(parts: Sequence[MeterTotals]) -> MeterTotals:
    sensors = np.concatenate([part.sensors for part in parts])
    order = np.argsort(sensors)
    airtime = [
        Airtime(
            shares[0].round,
            sum(share.frames for share in shares),
            sum(share.payload_bytes for share in shares),
            sum(share.acks for share in shares),
            dict(sum((Counter(share.purposes) for share in shares), Counter[str]())),
        )
        for shares in zip(*(part.airtime for part in parts), strict=True)
    ]
    traces = [part.trace for part in parts if part.trace]

    def rows(round: int) -> Rows:
        joined = np.concatenate([each(round) for each in traces])
        return joined[np.argsort(joined["slot"].astype(np.int64) << 32 | joined["node"], kind="stable")]

    loads = Loads._make(map(np.concatenate, zip(*(part.loads for part in parts), strict=True)))
    return MeterTotals(
        sensors[order],
        parts[0].rounds,
        np.concatenate([part.radio_uc for part in parts])[order],
        np.concatenate([part.total_uc for part in parts])[order],
        airtime,
        loads.where(np.argsort(loads.sensor)),
        parts[0].basis,
        sum(part.empty for part in parts),
        rows if traces else None,
    )


def radio_rows(history: History, airtime: Iterable[Airtime], decisions: Iterable[Decision]) -> list[RadioRow]:
    sums = [np.append(0, np.cumsum(site.collected_bytes(np.arange(site.sensors)))) for site in history.sites]
    rows = []
    for air, decision in zip(airtime, decisions, strict=True):
        before = sums[decision.revision]
        left_out = sum(
            before[stop] - before[start] for start, stop in decision.unreached + decision.no_reading
        )
        raw_bytes = round(before[-1] - left_out) if decision.covered else 0
        rows.append(RadioRow(air.round, air.air_bytes, air.payload_bytes, air.frames, raw_bytes))
    return rows


def metered_rounds(history: History, whole: MeterTotals) -> NDArray[np.int64]:
    """For each sensor: those of the metered rounds in which it was in the roster."""
    end = len(whole.airtime)
    starts = np.clip([each.scripted or 0 for each in history.revisions] + [end], end - whole.rounds, end)
    rounds = np.zeros(len(whole.sensors), np.int64)
    for site, count in zip(history.sites, np.diff(starts).tolist(), strict=True):
        there = whole.sensors < site.sensors
        rounds[there] += count * site.side().in_use(whole.sensors[there])
    return rounds


def write_outputs(history: History, out: Path, whole: MeterTotals, radio: Sequence[RadioRow]) -> None:
    """Write radio.csv, meters.csv, and trace.parquet if there is a trace."""
    site = history.site
    with (out / "radio.csv").open("w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows([RadioRow._fields, *radio])
    with (out / "meters.csv").open("w", newline="", encoding="utf-8") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(["sensor", "rounds", "radio_uc", "total_uc"])
        meters = zip(
            whole.sensors.tolist(),
            metered_rounds(history, whole).tolist(),
            whole.radio_uc.tolist(),
            whole.total_uc.tolist(),
            strict=True,
        )
        writer.writerows((site.names[sensor], *figures) for sensor, *figures in meters)
    (out / TRACE_FILE).unlink(missing_ok=True)
    if whole.trace:
        _write_trace(site, out / TRACE_FILE, [row.round for row in radio], whole.trace)


def _write_trace(site: Site, path: Path, rounds: list[int], rows: Callable[[int], Rows]) -> None:
    import polars as pl

    from oddspan.readings.parts import write_parts

    by_address = dict(zip(site.addresses(np.arange(len(site.names))).tolist(), site.names, strict=True))
    names = pl.Series([name for _, name in sorted(by_address.items())], dtype=pl.String)
    words = {"node": names, "peer": names, "action": pl.Series(ACTIONS), "ack": pl.Series(ACKS)}

    def part(round: int) -> pl.DataFrame:
        numbers = rows(round)
        columns = {"round": pl.Series(np.full(len(numbers), round, np.int32))}
        for name in COLUMNS:
            column = pl.Series(numbers[name].astype(np.int32))
            column = column.set(column < 0, None)
            columns[name] = words[name].gather(column) if name in words else column
        return pl.DataFrame(columns)

    write_parts(path, map(part, rounds))
