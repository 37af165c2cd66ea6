"""The standing plan: the query that the mesh answers each round unasked.

Where fewer than about k readings lie within the deciding distance D, a reading may be an outlier. The planner
notes those sparse places in each of the last rounds, with a margin, and drafts three plans for a channel:

    direct   names wherever it has been sparse, values within D of there, and counts in buckets of D
             elsewhere, or a third of D where thin. It decides the round alone.
    survey   counts in buckets of a fraction of D, and names only where it has always been nearly empty.
             A pull follows. This wins where much of the range is close to sparse.
    blind    a histogram that finds its own scale, for a cold start and for readings that jump about.

Each is rehearsed on recent rounds. Sending a plan costs about a pass, so the old one stays until another
would repay that. A plan only ever sets the cost of a round, never its verdict.
"""

from collections import deque
from collections.abc import Sequence
from dataclasses import replace
from math import sqrt
from typing import Final, NamedTuple

import numpy as np

from oddspan.detect import spans
from oddspan.detect.cost import MEAN_BYTE_UC, PASS_UC, Price, Scene, cheapest
from oddspan.detect.exact import Ints
from oddspan.detect.picture import Picture
from oddspan.detect.query import COUNT, HIGHEST, LOWEST, MAX_CELLS, NAMES, VALUES, ChannelQuery, Lane, Query
from oddspan.detect.refine import RELAY_READINGS, pull
from oddspan.detect.spans import Spans

HISTORY_ROUNDS = 16
"""More rounds show more of the noise, but blur a drift."""
REVIEW_ROUNDS = 8
PAYBACK_ROUNDS = 20
"""A new plan must repay its sending within this many rounds."""
NAME_MARGIN = 1.2
"""In standard deviations of a count of k. More costs bytes in every round, and less costs second passes."""
VALUE_MARGIN = 0.6
COUNT_MARGIN = 2.0
CLOSE_CALL = 0.25
"""The chance of a second pass, given a round that the plan decided with little to spare."""
CLOSE_MARGIN = 0.4
SURVEY_PARTS = (2, 3, 4)
_REHEARSALS: Final = 2
_BLIND_CELLS: Final = 256
_BLIND_NAMES: Final = 64


def blind(query: ChannelQuery) -> Lane:
    cap = min(query.k + 1, MAX_CELLS)
    return Lane(spans.zones((spans.EVERYTHING, NAMES, 1)), cap, cap, _BLIND_CELLS, _BLIND_NAMES)


def sparse(values: Ints, fewer: int, reach: int) -> Spans:
    """Where fewer than so many of the sorted `values` lie less than `reach` away."""
    if len(values) < fewer:
        return spans.EVERYTHING
    lows, highs = values[fewer - 1 :] - reach + 1, values[: len(values) - fewer + 1] + reach - 1
    return spans.outside(spans.between(lows, highs))


class Need(NamedTuple):
    """What it takes to decide a round at once."""

    names: Spans
    values: Spans
    thin: Spans
    """Where a bucket as wide as the deciding distance may not prove itself crowded."""


def need(scene: Scene, margin: float = 1.0) -> Need:
    k, sample, bar = scene.query.k, scene.sample, scene.bar

    def fewer(deviations: float) -> int:
        return k + 1 + round(margin * deviations * sqrt(k + 1))

    values = spans.grown(sparse(sample, fewer(VALUE_MARGIN), bar), bar)
    thin = sparse(sample, fewer(COUNT_MARGIN), (bar + 1) // 2)
    return Need(sparse(sample, fewer(NAME_MARGIN), bar), values, thin)


def direct(history: Sequence[Scene]) -> Lane:
    # Few rounds show little of the noise, so the margin makes up for it.
    needs = [need(scene, 1 + 2 / len(history)) for scene in history]
    names, values, thin = (spans.union(*column) for column in zip(*needs, strict=True))
    lane = _draft(history, names, spans.union(names, values), thin, 3)
    top = history[-1].query.top
    if top and any(scene.likely_cut == 0 and scene.readings > 2 * top for scene in history):
        return replace(lane, first=top, among=((LOWEST, HIGHEST),))
    return lane


def survey(history: Sequence[Scene], parts: int) -> Lane:
    k = history[-1].query.k
    peopled = spans.union(*(spans.outside(sparse(scene.sample, k // 2 + 1, scene.bar)) for scene in history))
    names = spans.outside(spans.grown(peopled, history[-1].bar))
    return _draft(history, names, names, spans.union(*(need(scene).thin for scene in history)), parts)


def _draft(history: Sequence[Scene], names: Spans, values: Spans, thin: Spans, parts: int) -> Lane:
    latest = history[-1]
    coarse = min(scene.bar for scene in history)
    fine = max(1, coarse // parts)
    # A bucket cut short proves little, and a short zone saves less than its edges cost.
    dense = spans.outside(spans.union(values, thin))
    length = spans.lengths(dense)
    dense[:, 1] -= np.where(length > coarse, length % coarse, 0)
    dense = dense[(length >= 2 * coarse) | (spans.held(dense, latest.sample) > 4 * (latest.query.k + 1))]
    middling = spans.outside(spans.union(values, dense))
    middling = middling[spans.lengths(middling) >= 2 * coarse]
    layers = (names, NAMES, 1), (dense, COUNT, coarse), (middling, COUNT, fine), (spans.EVERYTHING, VALUES, 1)
    lane = Lane(spans.zones(*layers))
    if lane.scale(COUNT).size > MAX_CELLS:
        return blind(latest.query)
    exact = spans.outside(spans.union(dense, middling))
    cells = max(_BLIND_CELLS, _limit(latest, exact))
    cap = blind(latest.query).cap
    return replace(lane, cap=cap, count_cap=cap, cells=cells, names=_limit(latest, names))


def _limit(scene: Scene, region: Spans) -> int:
    """Room for all the region's readings in one branch, as like sensors often share one."""
    return min(
        1 << (int(spans.held(region, scene.sample).sum()) + _BLIND_NAMES - 1).bit_length(), RELAY_READINGS
    )


class _Track:
    """One channel's recent rounds."""

    def __init__(self) -> None:
        self.history: deque[Scene] = deque(maxlen=HISTORY_ROUNDS)
        self.jumps: deque[bool] = deque(maxlen=HISTORY_ROUNDS)

    def add(self, scene: Scene) -> None:
        before = self.history[-1] if self.history else scene
        self.jumps.append(_jumped(before, scene) or _jumped(scene, before))
        self.history.append(scene)

    def options(self, current: Lane) -> list[Price]:
        """The current lane first."""
        history, jumps = list(self.history), np.flatnonzero(self.jumps)
        if len(jumps) > 2 and len(history) > 4:
            # The readings keep jumping, so drafts must prove themselves on rounds that they have not seen.
            history, trials = history[:-4], history[-4:]
        else:
            history = history[jumps[-1] :] if len(jumps) else history
            trials = history[-_REHEARSALS:]
        prices = [_price(lane, trials) for lane in (current, direct(history))]
        close = sum(not _covers(current, scene) for scene in history[-REVIEW_ROUNDS:]) / REVIEW_ROUNDS
        if prices[0].another < 1 and not current.first:
            prices[0] = prices[0]._replace(another=max(prices[0].another, CLOSE_CALL * close))
        if prices[1].now_uc > PASS_UC / 2 or prices[1].another:
            drafts = [survey(history, parts) for parts in SURVEY_PARTS]
            prices += [_price(lane, trials) for lane in (*drafts, blind(history[-1].query))]
        return prices


def _jumped(before: Scene, after: Scene) -> bool:
    """Whether many readings now lie where outliers would have."""
    lonely = sparse(before.sample, before.query.k + 1, before.bar)
    return bool(spans.held(lonely, after.sample).sum() > 3 * spans.held(lonely, before.sample).sum() + 30)


def _covers(lane: Lane, scene: Scene) -> bool:
    """Whether the lane has what the scene needs, and some to spare."""
    names, values, _ = need(scene, CLOSE_MARGIN)
    unnamed = spans.of((zone.low, zone.high) for zone in lane.zones if zone.kind != NAMES)
    vague = spans.of((zone.low, zone.high) for zone in lane.zones if zone.width > 1)
    lacking = spans.union(
        spans.without(names, spans.outside(unnamed)), spans.without(values, spans.outside(vague))
    )
    return not spans.held(lacking, scene.sample).any()


def _price(lane: Lane, trials: Sequence[Scene]) -> Price:
    outcomes = [scene.rehearse(lane, Picture.blank()) for scene in trials]
    later = [after.pass_uc(pull(after)) for after in outcomes if not after.finding.decided]
    now_uc = float(np.mean([len(scene.sent(lane)) for scene in trials])) * MEAN_BYTE_UC
    return Price(lane, now_uc, sum(later) / len(trials), len(later) / len(trials))


class Planner:
    def __init__(self, channels: Sequence[ChannelQuery]) -> None:
        self.plan = Query(tuple(blind(query) for query in channels))
        self._tracks = [_Track() for _ in channels]
        self._rest = 0
        """Rounds until the next review."""
        self._expects_pull = False

    def observe(self, scenes: Sequence[Scene]) -> None:
        """Learn from the end of a round, and change the plan if that pays."""
        for track, scene in zip(self._tracks, scenes, strict=True):
            track.add(scene)
        passes = max(scene.finding.picture.queries for scene in scenes)
        self._rest -= 1
        jumped = any(track.jumps[-1] and sum(track.jumps) <= 3 for track in self._tracks)
        if self._rest > 0 and not jumped and passes <= 1 + self._expects_pull:
            return
        self._rest = min(REVIEW_ROUNDS, len(self._tracks[0].history))
        options = [track.options(lane) for track, lane in zip(self._tracks, self.plan.lanes, strict=True)]
        kept, kept_uc = cheapest([own[:1] for own in options], PASS_UC)
        chosen, chosen_uc = cheapest(options, PASS_UC)
        fresh = Query(tuple(price.lane for price in chosen))
        if (kept_uc - chosen_uc) * PAYBACK_ROUNDS > PASS_UC + len(fresh.encode()) * MEAN_BYTE_UC:
            self.plan, kept = fresh, chosen
        self._expects_pull = any(price.another == 1 for price in kept)
