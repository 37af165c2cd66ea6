"""The unit of each channel under each revision: its own if a logger writes that, or else the oldest."""

from collections.abc import Sequence
from functools import cache, lru_cache
from pathlib import Path
from typing import Final

from oddspan.errors import UserError
from oddspan.feed.spool import FeedSpool
from oddspan.readings.units import known_units, require_one_unit, unit_of
from oddspan.site.history import History

KEPT_REVISIONS: Final = 16

Labelled = tuple[str, str]
"""A sensor's name, and the label of its values."""


class Units:
    """Under one history. As all of `[readings]`, the latest `ignore_units` counts for every record."""

    def __init__(self, spool: FeedSpool, history: History) -> None:
        self._spool, self._history, self._stated = spool, history, history.site.settings.readings
        self._numbers = {digest: number for number, digest in enumerate(history.digests)} | {b"": 0}
        self.labels = spool.recall("labels", list[str]) or [""]
        """By the code that a record keeps."""
        self.changes = 0
        self._channels = lru_cache(KEPT_REVISIONS)(self._channels_under)
        self._shown = lru_cache(KEPT_REVISIONS)(self._shown_until)
        self.chosen = cache(self._chosen)

    def unit(self, label: str) -> str | None:
        return None if label in (self._stated.ignore_units or ()) else unit_of(label)

    def code(self, label: str) -> int:
        if not self.unit(label):
            return 0
        if label not in self.labels:
            self.labels.append(label)
            self._spool.remember("labels", self.labels)
            self.changes += 1
        return self.labels.index(label)

    def _channels_under(self, revision: int) -> dict[str, int]:
        gauges = (site := self._history.sites[revision]).gauges
        assert gauges
        rows = zip(gauges.names, gauges.roster.channel_of.tolist(), gauges.roster.measures, strict=True)
        is_own = [each.fed == site.is_fed_side for each in site.channels]
        return {name: channel for name, channel, measures in rows if measures and is_own[channel]}

    def _shown_until(self, revision: int) -> tuple[dict[str, str], dict[str, str]]:
        """Each sensor's last label up to that revision, and the first of each that had none by then."""
        rows = self._spool.db.execute("SELECT sensor, label, digest FROM labels ORDER BY rowid")
        own, later, lost = dict[str, str](), dict[str, str](), len(self._numbers)
        for name, label, digest in sorted(rows, key=lambda row: self._numbers.get(row[2], lost)):
            if self._numbers.get(digest, lost) <= revision:
                own.pop(name, None)
                own[name] = label
            elif name not in own:
                later.setdefault(name, label)
        return own, later

    def _chosen(self, revision: int) -> dict[int, Labelled]:
        """By channel."""
        channel_of, channels = self._channels(revision), self._history.sites[revision].channels
        (own, later), chosen, unit = self._shown(revision), dict[int, Labelled](), cache(self.unit)
        stated = [unit_of(each.unit) for each in channels]
        for name, label in (own | later).items():
            channel = channel_of.get(name)
            if (
                channel is not None
                and unit(label)
                and (channel not in chosen or unit(label) == stated[channel])
            ):
                chosen[channel] = name, label
        return chosen

    def require(self, path: Path, labels: Sequence[Labelled], first: int) -> list[str]:
        """Raises UserError if a sensor in use has a unit that no revision from `first` on takes.

        Returns notices.
        """
        notices, last = list[str](), self._history.site.revision
        for revision in range(first, last + 1):
            try:
                if own := [each for each in labels if each[0] in self._channels(revision)]:
                    notices += self._require(path, own, revision)
                    labels = [each for each in labels if each[0] not in self._channels(revision)]
            except UserError:
                if revision == last:
                    raise
        return notices

    def _require(self, path: Path, labels: list[Labelled], revision: int) -> list[str]:
        channel_of, channels = self._channels(revision), self._history.sites[revision].channels
        chosen, (shown, _), unit = self.chosen(revision), self._shown(revision), cache(self.unit)

        def check(own: list[Labelled]) -> list[str]:
            named = ((channels[channel_of[name]].name, name, label) for name, label in own)
            return require_one_unit(path, named, self._stated)

        notices, known = check(labels), known_units(labels, channel_of.__getitem__, self._stated)
        labels = [(name, label) for label, names in known.items() for name in names]
        units = {(channel_of[name], unit(label)) for name, label in labels}
        stated = {channel for channel, own in units if own and own == unit_of(channels[channel].unit)}
        check([*(chosen[n] for n in ({channel for channel, _ in units} - stated) & chosen.keys()), *labels])
        digest = self._history.digests[revision]
        if new := [(*x, digest) for x in labels if unit(x[1]) not in (None, unit(shown.get(x[0], "")))]:
            self._spool.db.executemany("REPLACE INTO labels VALUES (?, ?, ?)", new)
            self._shown.cache_clear()
            self.chosen.cache_clear()
            self.changes += 1
        return notices
