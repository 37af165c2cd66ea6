"""A site's revisions, and the site under each."""

import hashlib
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import accumulate
from typing import Final, Self

import numpy as np
from msgspec import Struct

from oddspan.errors import UserError
from oddspan.site.differences import differences
from oddspan.site.files import SCRIPT, SiteFiles
from oddspan.site.formats.cache import NoScratchError
from oddspan.site.load import open_files
from oddspan.site.model import Site
from oddspan.site.revised import RevisedSite

_BLOCK: Final = 2**20
"""Sensors that are counted at a time. A generated site can have 60 million."""


class Revision(Struct, frozen=True, array_like=True):
    number: int
    files: SiteFiles
    changes: tuple[str, ...] = ()
    """From the revision before, in plain words."""
    comment: str = ""
    scripted: int | None = None
    """The round of the `revisions/ROUND/` that it comes from. No earlier round is judged under it."""
    operator: str = ""
    """Who saved it."""


@dataclass(frozen=True)
class History:
    """Revisions from 0 on. It never changes, so any thread may keep one."""

    local: Site
    """This machine's folder, whose readings and events serve every revision."""
    revisions: tuple[Revision, ...]
    sites: tuple[Site, ...]

    @classmethod
    def begin(cls, local: Site, first: Revision | None = None) -> Self:
        """Without `first`, the folder is revision 0."""
        first = first or Revision(0, local.files)
        unedited = first.files.packed == local.files.packed
        return cls(
            local, (first,), (local if unedited else RevisedSite(open_files(first.files), None, local),)
        )

    @classmethod
    def played(cls, local: Site) -> Self:
        """The folder, followed by all of its `revisions/`."""
        history = cls.begin(local)
        while revision := history.next_scripted():
            history = history.then(revision)
            if isinstance(site := history.site, RevisedSite):
                site.read_events()
        history.check_readings()
        return history

    def check_readings(self) -> list[str]:
        """As `Site.check`, for what the later revisions read."""
        recording, revised = self.site.recording, [site.gauges for site in self.sites[1:] if site.gauges]
        return recording.check(revised) if recording else []

    @property
    def site(self) -> Site:
        """Under the latest revision. It has the name of every node that there has ever been."""
        return self.sites[-1]

    @cached_property
    def digests(self) -> list[bytes]:
        """By revision, of all up to it. The fingerprint shows a machine that would draw another bridge."""
        files, origin = (each.files.digest for each in self.revisions), self.sites[0].fingerprint.encode()
        return [
            *accumulate(files, lambda before, own: hashlib.sha256(before + own).digest()[:16], initial=origin)
        ][1:]

    def has(self, revision: int, digest: bytes) -> bool:
        """Whether a peer's revision is this one's of that number. With no digest, the peer vouches for it."""
        return revision < len(self.digests) and digest in (b"", self.digests[revision])

    def first(self, count: int) -> Self:
        return replace(self, revisions=self.revisions[:count], sites=self.sites[:count])

    def then(self, revision: Revision) -> Self:
        assert revision.number == len(self.revisions)
        site = self._revised(revision.files, saved=True)
        return replace(self, revisions=(*self.revisions, revision), sites=(*self.sites, site))

    def draft(self, files: SiteFiles, comment: str = "", scripted: int | None = None) -> Revision:
        """The next revision, which may have no changes. Raises UserError if the files cannot be one."""
        site = self._revised(files, saved=False)
        self.require_round(site)
        site.check()
        if scripted is None:
            _require_sound_k(site, self.site)
            _require_readings(site, self.site)
        return Revision(len(self.revisions), files, tuple(differences(self.site, site)), comment, scripted)

    def require_round(self, site: Site) -> None:
        if site.round_slots != self.site.round_slots:
            raise UserError(
                f"round_seconds cannot change from {self.site.round_seconds} to {site.round_seconds}:"
                " a log's rounds all have one length, so that needs a new data folder"
            )

    def require_sound_k(self) -> None:
        """For a log that is yet to begin. One that has begun must start whatever its channels are."""
        try:
            for site in self.sites:
                _require_sound_k(site)
        except UserError as error:
            revision = self.revisions[site.revision].comment
            raise UserError(f"{self.local.folder / revision}: {error}") from None

    def folder_files(self) -> SiteFiles:
        """The folder's own, and on top those of its `revisions/` that have been played."""
        files, played = self.local.files, {each.scripted for each in self.revisions}
        for number, paths in self.local.script.items():
            files = files.replacing(paths) if number in played else files
        return files

    def has_folder(self, since: int = 0) -> bool:
        """Whether the folder has no edit that the log's revisions from `since` on lack."""
        return self.matches(self.local.files, since) or self.matches(self.folder_files(), since)

    def matches(self, files: SiteFiles, since: int = 0) -> bool:
        """Whether these files mean the same as those of some revision from `since` on."""
        if any(each.files.packed == files.packed for each in self.revisions[since:]):
            return True
        listed = open_files(files, saved=False)
        return any(
            not differences(site, RevisedSite(listed, site, self.local)) for site in self.sites[since:]
        )

    def unplayed(self) -> Iterator[int]:
        """The rounds of the folder's `revisions/` that come after every one that has been saved."""
        last = max(-1 if each.scripted is None else each.scripted for each in self.revisions)
        return (number for number in self.local.script if number > last)

    def next_scripted(self) -> Revision | None:
        for number in self.unplayed():
            where = f"{SCRIPT}/{number}"
            try:
                return self.draft(
                    self.revisions[-1].files.replacing(self.local.script[number]), where, number
                )
            except UserError as error:
                raise UserError(f"{self.local.folder / where}: {error}") from None
        return None

    def _revised(self, files: SiteFiles, saved: bool) -> Site:
        return RevisedSite(open_files(files, saved), self.site, self.local)


def _require_readings(site: Site, before: Site) -> None:
    """Only if it reads anything new. A full disk stops no revision."""
    new, old = site.gauges, before.gauges
    if site.recording and new and not (old and old.manner == new.manner and set(old.names) >= set(new.names)):
        with suppress(NoScratchError):
            site.recording.check([new])


def _require_sound_k(site: Site, before: Site | None = None) -> None:
    """What was so `before` may stay, as it must not stand in the way of an urgent revision."""
    for name, crowding in _crowded(site).items():
        if not (before and name in _crowded(before)):
            raise UserError(crowding)


def _crowded(site: Site) -> dict[str, str]:
    """The channels in which one fault would flag every sensor, each with the words for that."""
    counts = np.zeros(len(site.channels), np.int64)
    for low in range(0, site.sensors, _BLOCK):
        sensors = np.arange(low, min(low + _BLOCK, site.sensors))
        counts += np.bincount(site.channels_of(sensors[site.in_use(sensors)]), minlength=len(counts))
    return {
        channel.name: crowding
        for channel, count in zip(site.channels, counts.tolist(), strict=True)
        if count == channel.k + 1 and (crowding := channel.crowding(count))
    }
