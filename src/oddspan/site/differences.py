"""How one revision differs from the one before, in plain words."""

from collections.abc import Callable, Iterator
from dataclasses import asdict, is_dataclass
from typing import Any, Final

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from oddspan.readings.roster import MAINS
from oddspan.settings.schema import MAINS_MAH, Learning
from oddspan.site.model import Channel, Site
from oddspan.words import first_few

NAMED: Final = 5
"""A line names so many nodes, and counts the rest."""

Ints = NDArray[np.int64]


def differences(old: Site, new: Site) -> list[str]:
    """`new` must be a revision of `old`. The list is empty if they mean the same."""
    lines = [*_settings(old, new), *_channels(old, new)]
    if not (new.settings.bridge and (new.settings.bridge, new.lanes) == (old.settings.bridge, old.lanes)):
        lines += [*_nodes(old, new), *_links(old, new), *_by_hand(old, new), *_kept_limits(old, new)]
    return lines


def may_match(old: Site, new: Site) -> bool:
    """False for most that differ, without a look at their tables."""
    return old.tables_digest == new.tables_digest and not any((*_settings(old, new), *_channels(old, new)))


def _settings(old: Site, new: Site) -> Iterator[str]:
    if old.name != new.name:
        yield f"the site's name: from {old.name!r} to {new.name!r}"
    for table in vars(new.settings):
        if table not in ("name", "round_slots", "channels", "learning", "sources"):
            before, after = (_fields(getattr(site.settings, table)) for site in (old, new))
            yield from _changed(f"[{table}]", before, after)
    yield from _sources(old, new)
    if old.settings.learning != new.settings.learning:
        yield f"learning baselines: from {_learners(old)} to {_learners(new)}"


def _sources(old: Site, new: Site) -> Iterator[str]:
    before, after = ({each.name: each.table for each in site.settings.sources} for site in (old, new))
    for name in before | after:
        if name in before and name in after:
            yield from _changed(f"[sources.{name}]", before[name], after[name])
        else:
            yield f"source {name} {'added' if name in after else 'removed'}"
    if [name for name in before if name in after] != [name for name in after if name in before]:
        yield "the sources are listed in another order"


def _learners(site: Site) -> str:
    learning = site.settings.learning or Learning()
    names = [*(f"channel {each}" for each in learning.channels), *learning.sensors]
    return "all sensors" if learning.all else ", ".join(names) or "no sensor"


def _fields(table: Any) -> dict[str, object]:
    if table is None:
        return {}
    return asdict(table) if is_dataclass(table) and not isinstance(table, type) else structs.asdict(table)


def _changed(where: str, before: dict[str, object], after: dict[str, object]) -> Iterator[str]:
    for key in before | after:
        if before.get(key) != after.get(key):
            yield f"{where} {key}: from {_shown(before.get(key))} to {_shown(after.get(key))}"


def _shown(value: object) -> str:
    if isinstance(value, tuple):
        return f"[{', '.join(map(_shown, value))}]"
    return "none" if value in (None, "") else f"{value:.15g}" if isinstance(value, float) else str(value)


def _channels(old: Site, new: Site) -> Iterator[str]:
    before, after = ({each.name: _as_written(each) for each in site.channels} for site in (old, new))
    for name in before | after:
        if name not in after:
            yield f"channel {name} removed"
        elif name not in before:
            settings = (f"{key} {_shown(value)}" for key, value in after[name].items() if value)
            yield f"channel {name} added: {', '.join(settings)}"
        else:
            yield from _changed(f"channel {name},", before[name], after[name])
    if [name for name in before if name in after] != [name for name in after if name in before]:
        yield "the channels are listed in another order"


def _kept_limits(old: Site, new: Site) -> Iterator[str]:
    before = {each.name: (each.limits, were) for each, were in zip(old.channels, old.values_are, strict=True)}
    for channel, are in zip(new.channels, new.values_are, strict=True):
        limits, were = before.get(channel.name, ((), are))
        if limits and limits == channel.limits and were != are:
            yield f"channel {channel.name} keeps its limits, which now apply to {are} values, not {were} ones"


def _as_written(channel: Channel) -> dict[str, object]:
    fields, steps = _fields(channel), channel.threshold_steps
    del fields["name"], fields["threshold_steps"], fields["limits"], fields["drift"]
    if drift := channel.drift:
        fields.update(drift=drift.as_written, drift_days=drift.days)
    fields["fed"] = "true" if channel.fed else None
    fields.update({limit.name: channel.in_units(limit.steps) for limit in channel.limits})
    return fields | {"threshold": None if steps is None else channel.in_units(steps)}


def _nodes(old: Site, new: Site) -> Iterator[str]:
    before = np.flatnonzero(old.in_use(np.arange(len(old.names))))
    after, numbers = np.flatnonzero(new.in_use(np.arange(len(new.names)))), new.numbers_of(old)
    stayed = before[new.in_use(numbers[before])]
    moved = stayed[(old.positions(stayed) != new.positions(numbers[stayed])).any(axis=1)]
    groups = {
        "added": np.setdiff1d(after, numbers[before]),
        "retired": np.setdiff1d(numbers[before], after),
        "moved": numbers[moved],
    }
    for change, nodes in groups.items():
        sensors = nodes[nodes < new.sensors]
        measures = (old if change == "retired" else new).measures(sensors)
        yield from _listing("sensor", change, sensors[measures], new.names.__getitem__)
        yield from _listing("relay", change, sensors[~measures], new.names.__getitem__)
        yield from _listing("gateway", change, nodes[nodes >= new.sensors], new.names.__getitem__)
    for gateway in (groups["added"][groups["added"] >= new.sensors] - new.sensors).tolist():
        if new.rows[gateway] != gateway:
            name = new.names[new.sensors + gateway]
            yield f"gateway {name}, if it is a real one, runs as row {new.rows[gateway]}"
    yield from _sensors(old, new, stayed[stayed < old.sensors])


def _sensors(old: Site, new: Site, both: Ints) -> Iterator[str]:
    def homes(site: Site, sensors: Ints) -> NDArray[np.str_]:
        return np.array([*site.names[site.sensors :], ""])[site.home_of(sensors)]

    columns: dict[str, Callable[[Site, Ints], Any]] = {
        "with a new zero": lambda site, sensors: site.zeros(sensors),
        "with a new per_kelvin": lambda site, sensors: site.per_kelvin(sensors),
        "with another battery_mah": _own_batteries,
        "in another channel": Site.channel_names,
        "with another gateway": homes,
    }
    for change, column in columns.items():

        def describe(sensor: int, column: Callable[[Site, Ints], Any] = column) -> str:
            before, after = (_shown(column(site, np.array([sensor])).item()) for site in (old, new))
            return f"{new.names[sensor]} from {before} to {after}"

        yield from _listing("sensor", change, both[column(old, both) != column(new, both)], describe)
    before, after = (
        both if site.order is None else both[np.argsort(site.order[both])] for site in (old, new)
    )
    if (before != after).any():
        yield "the roster is in another order, which decides between equal distances"


def _own_batteries(site: Site, sensors: Ints) -> NDArray[np.str_]:
    own = map(site.own_mah.get, sensors.tolist())
    return np.array([MAINS if each == MAINS_MAH else _shown(each) if each else "the site's" for each in own])


def _listing(kind: str, change: str, nodes: Ints, describe: Callable[[int], str]) -> Iterator[str]:
    if len(nodes):
        named = first_few([*map(describe, nodes[:NAMED].tolist())], NAMED, len(nodes))
        yield f"{len(nodes):,} {kind}{'s' * (len(nodes) > 1)} {change}: {named}"


def _by_hand(old: Site, new: Site) -> Iterator[str]:
    if new.timed is new:
        yield f"the mesh is now {new.extent.hops} hops deep, so every node is installed afresh, and reboots"
        return
    stayed = new.numbers_of(old)[old.in_use(np.arange(len(old.names)))]
    afresh = stayed[np.isin(new.addresses(stayed), list(new.installed))]
    yield from _listing("node", "installed afresh, with other neighbours", afresh, new.names.__getitem__)


def _links(old: Site, new: Site) -> Iterator[str]:
    numbers = new.numbers_of(old)
    before, after = (site.links(np.arange(len(site.names))) for site in (old, new))
    keys = numbers[before.a] << 32 | numbers[before.b], after.a << 32 | after.b
    _, was, now = np.intersect1d(*keys, assume_unique=True, return_indices=True)
    counts = {
        "new": len(after.a) - len(now),
        "gone": len(before.a) - len(was),
        "with another loss": int((before.loss[was] != after.loss[now]).sum()),
    }
    if any(counts.values()) and not (old.wired and new.wired):
        yield "links: " + ", ".join(f"{count:,} {change}" for change, count in counts.items() if count)
