"""How often each sensor's reading is due, by `due_seconds` in site.toml."""

from functools import lru_cache

import numpy as np

from oddspan.site.model import Site, ranges_of


def slow_stretches(site: Site) -> list[tuple[int, int, int]]:
    """The rising ranges of sensors that are not due in every round, each with the rounds between readings."""
    return _stretches(site, site.interval_s) if site.settings.readings.due_seconds else []


@lru_cache(4)
def _stretches(site: Site, interval_s: float) -> list[tuple[int, int, int]]:
    stated = site.settings.readings.due_seconds or {}
    due_s = np.array([stated.get(channel.name, 0.0) for channel in site.channels])[site.channel_of]
    for name in stated:
        if (sensor := _sensor(site, name)) is not None:
            due_s[sensor] = stated[name]
    rounds = np.ceil((due_s / interval_s).round(6)).astype(np.int64) * site.measures(np.arange(site.sensors))
    paces = np.unique(rounds[rounds > 1]).tolist()
    return sorted((start, stop, pace) for pace in paces for start, stop in ranges_of(rounds == pace))


def unknown_names(site: Site) -> list[str]:
    """Those in `due_seconds` that are neither a sensor's nor a channel's."""
    stated = site.settings.readings.due_seconds or {}
    return [name for name in stated if name not in site.channel_sizes and _sensor(site, name) is None]


def _sensor(site: Site, name: str) -> int | None:
    try:
        node = site.number(name)
    except KeyError:
        return None
    return node if node < site.sensors else None
