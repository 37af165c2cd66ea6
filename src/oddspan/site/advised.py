"""Writing the settings that `tune` advises into a site.toml."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

from oddspan.detect.limits import LIMIT_NAMES, Limit, Limits
from oddspan.runtime.files import written_whole
from oddspan.site.model import Site
from oddspan.site.tune import Advice


def write_advice(site: Site, advice: Advice, path: Path) -> None:
    """The site's site.toml with these settings. Its comments, its limits and its other settings stay."""
    import tomlkit

    def own_key(table: Any, key: str) -> str:
        return next((each for each in table if each.lower() == key), key)

    document = tomlkit.parse(site.files.content("site.toml").decode("utf-8-sig"))
    for channel, tuning, fixed in zip(site.channels, advice.tunings, advice.limits, strict=True):
        added = _beside(channel.limits, fixed)
        values: dict[str, str] = {name: channel.in_units(steps) for name, steps in added}
        if best := tuning and tuning.suggestion:
            values = {"k": str(best.k), "threshold": channel.in_units(best.threshold_steps)} | values
        table: Any = document[own_key(document, "channels")]
        for key, value in values.items():
            table[channel.name][own_key(table[channel.name], key)] = tomlkit.value(value)
    if advice.on_rounds != site.alarms.on_rounds:
        alarms = document.setdefault(own_key(document, "alarms"), {})
        alarms[own_key(alarms, "on_rounds")] = advice.on_rounds
    with written_whole(path) as scratch:
        scratch.write_bytes(tomlkit.dumps(document).encode())


def _beside(own: Limits, suggested: Limits) -> Iterator[Limit]:
    """Those that the channel lacks, and that keep its limits in order."""
    rank = LIMIT_NAMES.index
    for each in suggested:
        if all((rank(each.name) - rank(name)) * (each.steps - steps) > 0 for name, steps in own):
            yield each
