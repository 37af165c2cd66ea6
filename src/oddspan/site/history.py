"""A site's revisions, and the site under each."""

import hashlib
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise
from typing import Final, Self

import numpy as np
from msgspec import Struct, structs

from oddspan.errors import UserError
from oddspan.readings.cache import NoScratchError
from oddspan.readings.recording import ranges
from oddspan.readings.roster import Index
from oddspan.readings.spool import ANEW
from oddspan.readings.temperatures import NO_FILE
from oddspan.readings.text import shown
from oddspan.settings.schema import how_to_add
from oddspan.site.differences import differences, may_match
from oddspan.site.files import SCRIPT, SiteFiles
from oddspan.site.load import open_files, settings_of
from oddspan.site.model import Site
from oddspan.site.revised import RevisedSite

AT_A_START: Final = "saved by `oddspan up`"
"""The comment of a revision that comes from the folder, before any host has begun to play."""


class SiteRevision(Struct, frozen=True, array_like=True):
    number: int
    files: SiteFiles
    changes: tuple[str, ...] = ()
    """From the revision before, in plain words."""
    comment: str = ""
    scripted: int | None = None
    """The round of the `revisions/ROUND/` that it comes from. No earlier round is judged under it."""
    operator: str = ""
    """Who saved it."""
    effect: bytes = b""
    """What it changed, as `RevisedSite` packs it. If empty, that is worked out from the tables."""
    saved_ms: int | None = None
    """When it was proposed, in Unix milliseconds. A feed judges no earlier record by it. 0.4.0 kept none."""


@dataclass(frozen=True)
class History:
    """Revisions from 0 on. It never changes, so any thread may keep one."""

    local: Site
    """This machine's folder, whose readings and events serve every revision."""
    revisions: tuple[SiteRevision, ...]
    sites: tuple[Site, ...]
    digests: tuple[bytes, ...]
    """By revision, of all up to it. The first covers the fingerprint, as machines may draw other bridges."""

    @classmethod
    def begin(cls, local: Site, first: SiteRevision | None = None) -> Self:
        """Without `first`, the folder is revision 0."""
        first = first or SiteRevision(0, local.files)
        unedited = first.files.packed == local.files.packed
        site = local if unedited else RevisedSite(first.files, None, local)
        return cls(local, (first,), (site,), (digest_after(site.fingerprint.encode(), first),))

    @classmethod
    def played(cls, local: Site, files: SiteFiles | None = None) -> Self:
        """The folder, or these files in place of its own, followed by all of its `revisions/`."""
        history = cls.begin(local, SiteRevision(0, files) if files else None)
        while revision := history.next_scripted():
            history = history.then(revision)
            if isinstance(site := history.site, RevisedSite):
                site.read_events()
        history.check_readings()
        return history

    def check_readings(self) -> list[str]:
        """As `Site.check`, for what the later revisions read."""
        revised = [(before, site) for before, site in pairwise(self.sites) if _reads_anew(site, before)]
        return self.site.recording.check(revised) if self.site.recording else []

    def unknown_names(self) -> list[str]:
        """Notes on the names in the folder's readings that no revision has.

        Raises UserError if one may be a sensor's, misspelt, or if an event has such a name.
        """
        known = self._known_names(self.site) if self.local.passed_events else None
        for name in self.local.passed_events:
            if known and known.get(name) is None:
                cure = f"correct it, or {how_to_add(self.site.reads_by, ignore=[name])}"
                raise UserError(f"{self.local.events_file}: no revision has a node {shown(name)}; {cure}")
        return self._unknown_sensors(self.site)

    def _known_names(self, site: Site) -> Index:
        return Index(
            {*site.names, *self.local.scripted_names, *(site.reads_by.ignore or ())}, "name", "the log"
        )

    def _unknown_sensors(self, site: Site) -> list[str]:
        if not (site.recording and site.gauges):
            return []
        return site.recording.unknown_names(site.gauges.read_by(site.reads_by), self._known_names(site))

    @property
    def site(self) -> Site:
        """Under the latest revision. It has the name of every node that there has ever been."""
        return self.sites[-1]

    def has(self, revision: int, digest: bytes) -> bool:
        """Whether a peer's revision is this one's of that number. With no digest, the peer vouches for it."""
        return revision < len(self.digests) and digest in (b"", self.digests[revision])

    def spells(self, rounds: range) -> list[tuple[Site, range]]:
        """Of a played folder: the site under each revision, with those of these rounds that it judges."""
        starts = [max(each.scripted or 0, rounds.start) for each in self.revisions]
        return [
            (site, range(start, min(stop, rounds.stop)))
            for site, (start, stop) in zip(self.sites, pairwise([*starts, rounds.stop]), strict=True)
        ]

    @cached_property
    def of_feed(self) -> Self:
        """As a feed beside the mesh sees it."""
        return type(self)(self.local, self.revisions, (*(x.side(True) for x in self.sites),), self.digests)

    def first(self, count: int) -> Self:
        return type(self)(self.local, self.revisions[:count], self.sites[:count], self.digests[:count])

    def then(self, revision: SiteRevision) -> Self:
        assert revision.number == len(self.revisions)
        # A file that has not changed is held once.
        before = {data: data for data in self.revisions[-1].files.packed.values()}
        packed = {name: before.get(data, data) for name, data in revision.files.packed.items()}
        revision = structs.replace(revision, files=SiteFiles(revision.files.folder_name, packed))
        site, digest = (
            RevisedSite(revision.files, self.site, self.local, effect=revision.effect),
            digest_after(self.digests[-1], revision),
        )
        return type(self)(
            self.local, (*self.revisions, revision), (*self.sites, site), (*self.digests, digest)
        )

    def draft(self, files: SiteFiles, comment: str = "", scripted: int | None = None) -> SiteRevision:
        """The next revision, which may have no changes. Raises UserError if the files cannot be one."""
        site = RevisedSite(files, self.site, self.local, open_files(files, saved=False))
        self.require_round(site)
        if site.wired and not self.site.wired:
            raise UserError(
                "site.toml: without links.csv, [radio] needs range_m and loss, as this log has links"
            )
        site.check()
        _require_live_interval(site, self.site)
        _require_temperatures(site, self.site)
        if scripted is None:
            _require_sound_k(site, self.site)
            _require_readings(site, self.site, comment == AT_A_START)
            if _adds_unread(site, self.site):
                self._unknown_sensors(site)
        changes = tuple(differences(self.site, site))
        return SiteRevision(len(self.revisions), files, changes, comment, scripted, effect=site.effect)

    def require_round(self, site: Site) -> None:
        if site.round_slots != self.site.round_slots:
            raise UserError(
                f"round_seconds cannot change from {self.site.round_seconds} to {site.round_seconds}:"
                " a log's rounds all have one length, so that needs a new data folder"
            )
        if site.has_sides and self.site.has_sides and site.fed_round_slots != self.site.fed_round_slots:
            was_s, now_s = (each.side(True).round_seconds for each in (self.site, site))
            raise UserError(
                f"[feed] round_seconds cannot change from {was_s} to {now_s}:"
                " the feed's rounds all have one length, so that needs a new data folder"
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
        """The folder as the next revision.

        One that matches an earlier revision may be a stale copy, and undoes nothing. But `[readings]`
        describe the file beside them, so those that `up` has saved from the folder go on following it.
        """
        if not self.has_folder():
            return self._whole_folder()
        keys = [key for key in self.restated() if self._setter(key).comment == AT_A_START]
        return self.revisions[-1].files.reading_as(self._whole_folder(), keys)

    def restated(self) -> set[str]:
        """The keys of `[readings]` for which another value than the folder's is in force."""
        own = structs.asdict(settings_of(self._whole_folder()).readings)
        return {key for key, value in own.items() if value != getattr(self.site.reads_by, key)}

    def _setter(self, key: str) -> SiteRevision:
        """The last revision that changed this key of `[readings]`."""
        values = [getattr(site.settings.readings, key) for site in self.sites]
        return self.revisions[
            max((n for n in range(1, len(values)) if values[n] != values[n - 1]), default=0)
        ]

    def _whole_folder(self) -> SiteFiles:
        """The folder's own, and on top those of its `revisions/` that have been played."""
        files, played = self.local.files, {each.scripted for each in self.revisions}
        for number, paths in self.local.script.items():
            files = files.replacing(paths) if number in played else files
        return files

    def has_folder(self, since: int = 0) -> bool:
        """Whether the folder has no edit that the log's revisions from `since` on lack."""
        whole, saved = (
            self._whole_folder(),
            {data for each in self.revisions for data in each.files.packed.values()},
        )
        # A played revision lies on top of whatever was in force, so the whole may never have been.
        unedited = saved.issuperset(set(whole.packed.values()).difference(self.local.files.packed.values()))
        return (unedited and self.matches(self.local.files, since)) or self.matches(whole, since)

    def overruled(self) -> list[str]:
        """The folder's own files that have been edited in vain, as a played revision replaces them."""
        whole = self._whole_folder().packed
        return [
            name
            for name, data in self.local.files.packed.items()
            if data != whole.get(name) and all(data != each.files.packed.get(name) for each in self.revisions)
        ]

    def matches(self, files: SiteFiles, since: int = 0) -> bool:
        """Whether these files mean the same as those of some revision from `since` on."""
        if any(each.files.packed == files.packed for each in self.revisions[since:]):
            return True
        listed = open_files(files, saved=False)
        alike = (site for site in reversed(self.sites[since:]) if may_match(site, listed))
        return any(not differences(site, RevisedSite(files, site, self.local, listed)) for site in alike)

    def unplayed(self) -> Iterator[int]:
        """The rounds of the folder's `revisions/` that come after every one that has been saved."""
        last = max(-1 if each.scripted is None else each.scripted for each in self.revisions)
        return (number for number in self.local.script if number > last)

    def next_scripted(self) -> SiteRevision | None:
        for number in self.unplayed():
            where = f"{SCRIPT}/{number}"
            try:
                return self.draft(
                    self.revisions[-1].files.replacing(self.local.script[number]), where, number
                )
            except UserError as error:
                raise UserError(f"{self.local.folder / where}: {error}") from None
        return None


def digest_after(before: bytes, revision: SiteRevision) -> bytes:
    return hashlib.sha256(before + revision.files.digest).digest()[:16]


def _reads_anew(site: Site, before: Site) -> bool:
    """Whether it reads other sensors, or by other settings."""
    if not site.recording or site.settings.bridge:
        return False
    sensors = np.arange(site.sensors)
    had = (sensors < before.sensors) & before.in_use(sensors.clip(max=before.sensors))
    restated = site.settings.readings != before.settings.readings or ranges(site.settings) != ranges(
        before.settings
    )
    return restated or bool((site.in_use(sensors) & ~had).any())


def _adds_unread(site: Site, before: Site) -> bool:
    """Whether it adds a sensor for which the readings file has nothing, at least not under that name."""
    if not (site.sensors > before.sensors and site.recording and site.gauges):
        return False
    numbers = np.arange(before.sensors, site.sensors)
    added = [site.names[number] for number in numbers[site.measures(numbers)]]
    return not site.recording.has_readings(site.gauges.read_by(site.reads_by), added)


def _require_readings(site: Site, before: Site, starting: bool) -> None:
    """A full disk stops no revision."""
    if site.recording and _reads_anew(site, before):
        with suppress(NoScratchError):
            site.recording.check([(before, site)], starting)
    elif site.in_log.datings and not starting:
        # This folder lacks the file that the hosts play, so only its placing tells of it.
        stated_s = site.reads_by.interval_seconds
        if stated_s not in (before.reads_by.interval_seconds, before.interval_s):
            raise UserError(
                "[readings] interval_seconds cannot change while the hosts play records of"
                f" {before.interval_s:g} s: a log's rounds all stand for equal times, so {ANEW}"
            )


def _require_live_interval(site: Site, before: Site) -> None:
    """A feed would not start with it. What was so `before` may stay."""
    stated_s, was_s = (each.settings.readings.interval_seconds for each in (site, before))
    if site.wired and not site.has_file and stated_s not in (None, site.round_seconds, was_s):
        raise UserError("site.toml: live rounds last as long as they stand for; take interval_seconds out")


def _require_temperatures(site: Site, before: Site) -> None:
    """What was so `before` may stay, as in `_require_sound_k`."""
    lacking = (site.has_file and not site.thermometers) or site.in_log.lacks_temperatures
    now, was = (
        {are for are, x in zip(each.values_are, each.channels, strict=True) if not x.fed}
        for each in (site, before)
    )
    if lacking and "compensated" in now - was:
        raise UserError(f"{NO_FILE}; a cluster finds that file only as it starts")


def _require_sound_k(site: Site, before: Site | None = None) -> None:
    """What was so `before` may stay, as it must not stand in the way of an urgent revision."""
    for name, crowding in _crowded(site).items():
        if not (before and name in _crowded(before)):
            raise UserError(crowding)


def _crowded(site: Site) -> dict[str, str]:
    """The channels in which one fault would flag every sensor, each with the words for that."""
    counts = np.zeros(len(site.channels), np.int64)
    for sensors in site.sensors_in_blocks():
        counts += np.bincount(site.channels_of(sensors[site.measures(sensors)]), minlength=len(counts))
    return {
        channel.name: crowding
        for channel, count in zip(site.channels, counts.tolist(), strict=True)
        if count == channel.k + 1 and (crowding := channel.crowding(count))
    }
