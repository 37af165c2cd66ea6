"""The channels, baselines and ranges of the revisions that a restore has lost.

The gauges are still those of the lost revision. Where a revision from before the loss gives one other terms,
those are *outdated*. They stay so in further revisions, until one has the lost terms or new ones. But no
baseline stands in for one that a further lost revision had replaced, as that may have been another gauge's.
No reading is taken under an outdated channel or baseline. Nor is one that the lost range admits blanked by an
outdated one, or by any if it is from that revision's own era. Nor does an outdated range admit one that the
lost range blanks. A replaced baseline is outdated when it is first saved again, even after its successor.
A sensor that a lost revision has retired still has the gauge that it had before.
"""

import sys
import zlib
from functools import lru_cache
from itertools import pairwise
from typing import Final, NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from oddspan.feed.cells import RoundRecords
from oddspan.feed.spool import Era, FeedSpool
from oddspan.feed.units import KEPT_REVISIONS
from oddspan.site.formats.times import SECOND_US
from oddspan.site.history import History
from oddspan.site.values import in_range

Ints = NDArray[np.int64]
Terms = NDArray[np.float64]
"""By column: whether it measures, its lane, its zero and slope, and the ends of its range."""
_KINDS: Final = [0, 2, 4]
"""The first rows of the channel, the baseline and the range."""


class _Setback(Struct):
    eras: list[Era]
    """Of the lost revisions."""
    digests: list[bytes]
    """Of all revisions before the loss."""
    noticed_us: int = 0
    """A `--from` after this time gives those revisions up."""
    end: int | None = None
    """Where the first era after the loss begins."""


class _Lack(NamedTuple):
    """How a revision differs from a lost one."""

    outdated: NDArray[np.bool_]
    """By kind and column."""
    replaced: NDArray[np.bool_]
    """By column, whether its baseline is a later one, and no substitute for the lost one."""
    lost: Terms


class LostBaselines:
    """Under one history. Make it before the eras are changed for that, and have it `keep` them after."""

    def __init__(self, spool: FeedSpool, history: History, cells: RoundRecords, now_s: float) -> None:
        self._spool, self._history, self._cells = spool, history, cells
        setbacks = spool.recall("setbacks", list[_Setback]) or []
        self._setbacks = [each for each in setbacks if each.noticed_us >= spool.since_us]
        known = spool.recall("digests", list[bytes]) or []
        lost = {*known}.difference(history.digests)
        state = spool.state
        eras = [each for each in state.eras if each[1] in lost and each not in state.stand_ins]
        # The feed was down during the restore, and has been started with a `--from` after all its rounds.
        is_given_up = state.reached and spool.since_us > cells.time_us(state.reached - 1)
        if eras and not is_given_up:
            self._setbacks.append(_Setback(eras, known, round(now_s * SECOND_US)))
        spool.remember("digests", history.digests)
        self._eras = sorted(
            (first, index, era)
            for index, each in enumerate(self._setbacks)
            for era, (first, _) in enumerate(each.eras)
        )
        self._outdated = lru_cache(KEPT_REVISIONS**2)(self._compare)

    def end_by(self, place: int) -> None:
        """An old copy of a spool cannot tell which further revisions there have been from there on."""
        for each in self._setbacks:
            each.end = place if each.end is None else min(each.end, place)
        self._spool.remember("setbacks", self._setbacks)

    def keep(self) -> None:
        """The terms of each era's revision, as a restore may lose that."""
        db, state, digests = self._spool.db, self._spool.state, self._history.digests
        for setback in (each for each in self._setbacks if each.end is None):
            own = (x[0] for x in state.eras if x[1] in digests and x not in state.stand_ins)
            setback.end = min((first for first in own if first >= setback.eras[-1][0]), default=None)
        self._spool.remember("setbacks", self._setbacks)
        kept = {digest for (digest,) in db.execute("SELECT digest FROM baselines")}
        for digest in {digest for _, digest in state.eras}.intersection(digests) - kept:
            terms = self._terms(digests.index(digest))
            row = digest, zlib.compress(terms.astype("<f8").tobytes()), len(terms)
            db.execute("INSERT INTO baselines VALUES (?, ?, ?)", row)

    def _terms(self, revision: int) -> Terms:
        site = self._history.sites[revision]
        ranges = [*(channel.range for channel in site.channels), None]
        ends = np.array([each or (-np.inf, np.inf) for each in ranges])[site.channel_of].T
        rows = site.measures(sensors := np.arange(site.sensors)), *site.gauging(sensors)[:3], *ends
        terms = np.array([*map(self._cells.spread, rows)])
        return np.where(terms[0] > 0, terms, np.nan)

    def _kept(self, digest: bytes) -> Terms:
        terms = np.full((2 * len(_KINDS), self._cells.width), np.nan)
        for body, rows in self._spool.db.execute(
            "SELECT body, terms FROM baselines WHERE digest = ?", (digest,)
        ):
            kept = np.frombuffer(zlib.decompress(body), "<f8").reshape(rows, -1)
            terms[:rows, : kept.shape[1]] = kept
        return terms

    def _last_common(self, setback: _Setback, revision: int) -> int:
        return max(len({*self._history.digests[: revision + 1]}.intersection(setback.digests)) - 1, 0)

    def stand_ins(self, place: int) -> range:
        """For that round's lost revision: the last before the loss, and those that stray no further."""
        last = self._history.site.revision
        if not (begun := [each for each in self._eras if each[0] <= place]):
            return range(last, last + 1)
        _, index, era = begun[-1]
        then, first = (
            self._kept(self._setbacks[index].eras[era][1]),
            self._last_common(self._setbacks[-1], last),
        )
        matches = (_same(self._terms(revision), then) & (then[0] > 0) for revision in range(first, last + 1))
        strays = (n for n, (before, own) in enumerate(pairwise(matches), first + 1) if (before > own).any())
        return range(first, next(strays, last + 1))

    def missed_names(self) -> set[str]:
        """Of the sensors that only a restore has put out of use. An `ignore` from before that is outdated."""
        sites, names = self._history.sites, set[str]()
        for index, setback in enumerate(self._setbacks):
            last = len(sites) - 1
            missed = self._outdated(last, index, len(setback.eras) - 1).outdated[0]
            columns = np.flatnonzero(missed & np.isnan(self._terms(last)[0])).tolist()
            since = range(self._last_common(setback, last), last + 1)
            ignored = [{*(sites[each].settings.readings.ignore or ())} for each in since]
            given_up = ignored[-1] - set.intersection(*ignored)
            names |= {self._cells.names[column] for column in columns} - given_up
        return names

    def _gauges(self, eras: list[Era]) -> list[Terms]:
        """The terms of each, in which a retired sensor keeps its last channel and baseline."""
        found = [self._kept(digest) for _, digest in eras]
        for before, terms in pairwise(found):
            np.copyto(terms[: _KINDS[-1]], before[: _KINDS[-1]], where=np.isnan(terms[0]))
        return found

    def _compare(self, revision: int, index: int, era: int) -> _Lack:
        setback = self._setbacks[index]
        *earlier, then = self._gauges(setback.eras[: era + 1])
        first = min(self._last_common(setback, revision), setback.digests.index(setback.eras[era][1]))
        before, outdated = self._terms(first), np.tile(then[0] > 0, (len(_KINDS), 1))
        unsaved = [(each[0] > 0) & (then[0] > 0) & ~_same(each, then)[1] for each in earlier]
        for terms in map(self._terms, range(first, revision + 1)):
            for each, columns in zip(earlier, unsaved, strict=True):
                is_back = columns & _same(terms, each)[1]
                outdated[1] |= is_back
                columns[is_back] = False
            is_old = np.any([_same(terms, each) for each in (before, *earlier)], axis=0)
            before = np.where(
                np.repeat(outdated, 2, axis=0), terms, before
            )  # It ends as the terms that mend it.
            outdated &= is_old & ~_same(terms, then)
            if not (outdated.any() or np.any(unsaved)):
                break
        own, last = self._terms(revision), self._kept(self._setbacks[-1].eras[-1][1])
        fits = _same(own, then) | (_same(own, before) & _same(then, last))
        in_use = (own[0] > 0) | (self._kept(setback.eras[era][1])[0] > 0)
        return _Lack(outdated & in_use, (then[0] > 0) & ~fits[1] & in_use, then)

    def bar(
        self, revision: int, places: Ints, columns: Ints, values: NDArray[np.float64]
    ) -> NDArray[np.bool_]:
        """Which of these readings that revision must not take."""
        barred, site = self._taken_later(revision, places, columns), self._history.sites[revision]
        latest = np.searchsorted([first for first, _, _ in self._eras], places, "right") - 1
        for number, (first, index, era) in enumerate(self._eras):
            setback = self._setbacks[index]
            within = (latest == number) & (places < (sys.maxsize if setback.end is None else setback.end))
            if not (since := places >= first if era == len(setback.eras) - 1 else within).any():
                continue
            outdated, replaced, (*_, low, high) = self._outdated(revision, index, era)
            channel, baseline, ends = outdated[:, columns] & since
            blank = np.isnan(in_range(values, site.channels, self._cells.spread(site.channel_of)[columns]))
            admitted = (low[columns] <= values) & (values <= high[columns])
            outside = (values < low[columns]) | (values > high[columns])
            void = blank & outside  # What both ranges blank needs no baseline.
            barred |= (channel | baseline | (replaced[columns] & within)) & ~void
            barred |= ((ends | within) & blank & admitted) | (ends & ~blank & outside)
        return barred

    def _taken_later(self, revision: int, places: Ints, columns: Ints) -> NDArray[np.bool_]:
        """Those that the log has only under later revisions. A new spool knows only that of a loss."""
        found, span = np.zeros(len(columns), bool), (int(places.min()), int(places.max()))
        sql = "SELECT * FROM logged_under WHERE place BETWEEN ? AND ? ORDER BY revision DESC"
        for place, under, bits in self._spool.db.execute(sql, span):
            found[(places == place) & self._cells.unpacked(bits)[columns]] = under > revision
        return found


def inherit(
    spool: FeedSpool, cells: RoundRecords, own: History, since_s: float, history: History, now_s: float
) -> None:
    """For a spool of 0.4.0, which has no eras. It had gone by its `own` history's last since then."""
    cells.revise(own.site)
    era = (round(since_s * SECOND_US) - cells.time_us(0)) // cells.round_us + 1, own.digests[-1]
    if era[1] not in history.digests:
        spool.state.eras = [era]
        for each in own, history:
            cells.revise(each.site)
            LostBaselines(spool, each, cells, now_s).keep()
        spool.state.eras = []
    elif era[0] < (spool.state.head or 0):
        spool.remember("inherited", era)


def _same(terms: Terms, other: Terms) -> NDArray[np.bool_]:
    """By kind and column."""
    return np.logical_and.reduceat((terms == other) | (np.isnan(terms) & np.isnan(other)), _KINDS)
