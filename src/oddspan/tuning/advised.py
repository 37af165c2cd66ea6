"""The site.toml that `tune` advises."""

import zlib
from collections.abc import Iterator, Sequence
from typing import Any, Final

import numpy as np

from oddspan.detect.limits import LIMIT_NAMES, Limit, Limits
from oddspan.site.files import SiteFiles
from oddspan.site.model import Site
from oddspan.tuning.saved import SavedAdvice
from oddspan.tuning.tune import Advice, ThresholdTrial

FITTED_TO: Final = "# by oddspan tune, for "
"""It goes on with the kind of values, a checksum of their baselines, and the value that was written.

A limit means nothing for another kind. Under other baselines of one kind, it holds until there is a better.
One whose value has been edited since is the user's own.
"""


def advised_files(site: Site, advice: Advice) -> SiteFiles:
    best = [tuning.suggestion if tuning else None for tuning in advice.tunings]
    return files_with(site, best, advice.limits, advice.on_rounds)


def files_with(
    site: Site,
    queries: Sequence[ThresholdTrial | SavedAdvice | None],
    limits: Sequence[Limits],
    on_rounds: int,
) -> SiteFiles:
    """The site's own, with these settings. Comments, other settings and limits that still hold stay."""
    import tomlkit
    from tomlkit.items import InlineTable

    def own_key(table: Any, key: str) -> str:
        return next((each for each in table if each.lower() == key), key)

    def opened(parent: Any, key: str) -> Any:
        """An inline table becomes an ordinary one, as it can hold no comment."""
        if isinstance(inline := parent[key], InlineTable):
            parent[key] = tomlkit.table()
            parent[key].update(inline)
        return parent[key]

    document = tomlkit.parse(site.files.content("site.toml").decode("utf-8-sig"))
    channels = own_key(document, "channels")

    def table_of(name: str) -> Any:
        """Anew for each edit, as a view of dotted keys does not outlast a deletion."""
        tables: Any = document[channels]
        return tables[name]

    for index, (channel, are, best, suggested) in enumerate(
        zip(site.channels, site.values_are, queries, limits, strict=True)
    ):
        table, kind, kept = table_of(channel.name), f"{FITTED_TO}{are} values", []
        remark = kind + f" (baselines {_checksum(site, index):08x})" * (are != "raw")
        if best and best.threshold_steps is not None:
            table[own_key(table, "k")] = best.k
            table[own_key(table, "threshold")] = tomlkit.value(channel.in_units(best.threshold_steps))
        for limit in channel.limits:
            comment = table_of(channel.name)[key := own_key(table, limit.name)].trivia.comment
            # Up to 0.4.1 the comment had no value.
            is_edited = ": " in comment and not comment.endswith(f": {channel.in_units(limit.steps)}")
            is_tuned = comment.startswith(FITTED_TO) and not is_edited
            if is_tuned and not comment.startswith(remark if suggested else kind):
                del table_of(channel.name)[key]
            else:
                kept.append(limit)
        for name, steps in _beside(tuple(kept), suggested):
            table = opened(opened(document, channels), channel.name)
            table[name] = tomlkit.value(value := channel.in_units(steps)).comment(f"{remark}: {value}")
    if on_rounds != site.alarms.on_rounds:
        alarms = document.setdefault(own_key(document, "alarms"), {})
        alarms[own_key(alarms, "on_rounds")] = on_rounds
    toml = zlib.compress(tomlkit.dumps(document).encode())
    return SiteFiles(site.files.folder_name, site.files.packed | {"site.toml": toml})


def _checksum(site: Site, channel: int) -> int:
    sensors = np.flatnonzero(site.channel_of == channel)
    return zlib.crc32(
        (np.sort([site.zeros(sensors), site.per_kelvin(sensors)]) + 0.0).astype("<f8").tobytes()
    )


def _beside(own: Limits, suggested: Limits) -> Iterator[Limit]:
    """Those that the channel lacks, and that keep its limits in order."""
    rank = LIMIT_NAMES.index
    for each in suggested:
        if all((rank(each.name) - rank(name)) * (each.steps - steps) > 0 for name, steps in own):
            yield each
