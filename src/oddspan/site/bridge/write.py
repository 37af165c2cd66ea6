"""Writing sites: the built-in bridge as a few settings, or as tables to edit."""

from collections.abc import Callable
from pathlib import Path
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.readings.writing import write_csv
from oddspan.runtime.files import written_whole
from oddspan.settings import limits
from oddspan.settings.file import parse_settings
from oddspan.settings.schema import USUAL_K, Bridge, usual_k
from oddspan.settings.values import Readings
from oddspan.site.bridge.site import BridgeSite
from oddspan.site.bridge.span import KINDS, BridgeSpan

SPREADSHEET_COLUMNS: Final = 16_384
CSV_READINGS: Final = 2_000_000
"""More readings than this are written as Parquet."""
PARQUET_ROWS: Final = 2**20

_HEAD: Final = """\
name = "Tessaly Strait Crossing"
round_seconds = 30        # also the deadline

# A reading is compared with all others of its channel, wherever they are. Its distance is the gap to its k-th
# nearest. `threshold` lists the readings at that distance or more, and `top` that many of greatest distance.
# `resolution` is one step of the sensor's converter. `oddspan tune` suggests k and threshold.
# `drift` raises an alarm when a gauge has lain so far from its own past for a week.
"""
_BASELINES: Final = """\
#
# Each strain gauge subtracts `zero + per_kelvin * temperature`, so a sound one reads about 0 in any weather.
# Limits apply to that value. They catch many members that fail alike, of which none is an outlier.
"""
_CHANNELS: Final = {
    "strain": 'unit = "microstrain"\nresolution = 0.1\nk = {k}\nthreshold = 20.0\ntop = {top}\n'
    "drift = 10.0\n",
    "compensated": 'unit = "microstrain"\nresolution = 0.1\nk = {k}\nthreshold = 10.0\n'
    "low = -40.0\nhigh = 60.0\nhigh_high = 200.0\ndrift = 10.0\n",
    "vibration": 'unit = "mg"\nresolution = 0.01\nk = {k}\nthreshold = 2.0\ntop = {top}\nsample_uc = 230\n',
}


def _settings(bridge: Bridge, by_member: bool) -> str:
    """Without `by_member` there is one channel of strain, in which a slack hanger can pass for the deck."""
    queries = {"strain": (USUAL_K, 10), "vibration": (USUAL_K, 5)}
    if by_member:
        counts = np.bincount(BridgeSpan(bridge.sensors_per_span).kind, minlength=len(KINDS)) * bridge.spans
        queries = {kind: (usual_k(count), 2) for kind, count in zip(KINDS, counts.tolist(), strict=True)}
        queries = {"hanger-strain": queries.pop("hanger-strain"), **queries}  # the cracks come first
    forms = _CHANNELS | {"strain": _CHANNELS["compensated" if bridge.baselines else "strain"]}
    tables = (
        f"\n[channels.{name}]\n" + forms[name.rpartition("-")[2]].format(k=k, top=top)
        for name, (k, top) in queries.items()
    )
    return _HEAD + _BASELINES * bridge.baselines + "".join(tables)


def generated_settings(bridge: Bridge, by_member: bool = False) -> str:
    rounds = f"rounds = {bridge.rounds}" if bridge.rounds is not None else "# rounds = 120"
    return (
        f"{_settings(bridge, by_member)}\n"
        "[bridge]                  # sensors, links and readings are generated\n"
        f"spans = {bridge.spans}\nsensors_per_span = {bridge.sensors_per_span}\nseed = {bridge.seed}\n"
        f"{rounds:25} # without this, the readings never end\n" + "baselines = true\n" * bridge.baselines
    )


def write_generated(folder: Path, bridge: Bridge, by_member: bool = False) -> None:
    text = generated_settings(bridge, by_member)
    parse_settings(text, folder / "site.toml")
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "site.toml").write_text(text, encoding="utf-8")


def write_tables(folder: Path, bridge: Bridge, by_member: bool = False) -> None:
    """site.toml is written last, so an interrupted folder is never taken for a site."""
    site = BridgeSite(folder, parse_settings(generated_settings(bridge, by_member), folder / "site.toml"), {})
    if site.sensors > limits.MAX_SENSORS or site.sensors * site.rounds > limits.MAX_READINGS:
        raise UserError(
            f"tables hold at most {limits.MAX_SENSORS:,} sensors and {limits.MAX_READINGS:,} readings; "
            "add --generated for a larger bridge"
        )
    names, nodes = list(site.names), np.arange(len(site.names))
    places = site.positions(nodes).tolist()
    channels = [site.channels[channel].name for channel in site.channel_of]
    sensors = nodes[: site.sensors]
    terms = {"zero": site.zeros(sensors), "per_kelvin": site.per_kelvin(sensors)} if bridge.baselines else {}
    roster = zip(names, channels, *zip(*places, strict=True), *terms.values(), strict=False)
    write_csv(folder / "sensors.csv", ["sensor", "channel", *"xyz", *terms], roster)
    gateways = ((names[node], *places[node]) for node in nodes[site.sensors :])
    write_csv(folder / "gateways.csv", ["gateway", *"xyz"], gateways)
    links = zip(*site.links(nodes), strict=True)
    write_csv(folder / "links.csv", ["a", "b", "loss"], ((names[a], names[b], loss) for a, b, loss in links))
    _write_records(folder / "readings", site, sensors, site.values)
    if len(warm := np.flatnonzero(site.per_kelvin(sensors))):
        _write_records(folder / "temperatures", site, warm, site.temperatures)
    (folder / "site.toml").write_text(_settings(bridge, by_member), encoding="utf-8")


def _write_records(
    stem: Path, site: BridgeSite, sensors: NDArray[np.int64], reader: Callable[[NDArray[np.int64]], Readings]
) -> None:
    names, values = [site.names[sensor] for sensor in sensors.tolist()], reader(sensors)
    if site.sensors < SPREADSHEET_COLUMNS and site.sensors * site.rounds <= CSV_READINGS:
        rows = ([number, *values(number).tolist()] for number in range(site.rounds))
        write_csv(stem.with_suffix(".csv"), ["round", *names], rows)
    else:
        _write_parquet(stem.with_suffix(".parquet"), names, values, site.rounds)


def _write_parquet(path: Path, sensors: list[str], values: Readings, count: int) -> None:
    import polars as pl

    from oddspan.readings.parts import write_parts

    names, step = pl.Series(sensors), max(PARQUET_ROWS // len(sensors), 1)

    def part(start: int) -> pl.DataFrame:
        rounds = np.arange(start, min(start + step, count), dtype=np.int32)
        columns = {
            "round": np.repeat(rounds, len(names)),
            "sensor": pl.concat([names] * len(rounds)),
            "value": np.concatenate([values(number) for number in rounds.tolist()]),
        }
        return pl.DataFrame(columns)

    with written_whole(path) as scratch:
        write_parts(scratch, map(part, range(0, count, step)), PARQUET_ROWS // 8)
