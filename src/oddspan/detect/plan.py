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

Where rounds leave no time for a second pass, only direct plans are drafted, with far wider margins. But
none is forced on a mesh that could not carry its summaries in time, as that would lose readings too.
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
from oddspan.detect.refine import RELAY_READINGS, finishing_uc
from oddspan.detect.spans import Spans

HISTORY_ROUNDS: Final = 32
"""More rounds show more of the noise and the drift, and make a review slower."""
REVIEW_ROUNDS: Final = 8
PAYBACK_ROUNDS: Final = 20
"""A new plan must repay its sending within this many rounds."""
LEAD_ROUNDS: Final = 24
"""How far ahead a plan follows the drift. Further means fewer plans and more bytes in each round."""
NAME_MARGIN: Final = 0.9
"""In standard deviations of a count of k. More costs bytes in every round, and less costs second passes."""
VALUE_MARGIN: Final = 2.4
COUNT_MARGIN: Final = 2.0
PAD: Final = 0.2
"""A further margin, as a part of the deciding distance."""
CLOSE_CALL: Final = 0.25
"""The chance of a second pass, if every recent round had less than CLOSE_MARGIN of the margins to spare."""
CLOSE_MARGIN: Final = 0.4
SURVEY_PARTS: Final = (6, 8, 12)
"""Buckets to the deciding distance. With fewer, the bounds are so loose that a pull which may not guess the
top-n cut, as in a round's last pass, names most of the readings."""
HURRIED_MARGIN: Final = 2.5
"""Times the usual margins, where a round that the plan does not decide stays undecided."""
STATION_NAMES: Final = 500_000
"""A plan that is likely to name more takes only their values. One that was drafted from a round in doubt has
named 20,000,000 readings, few enough for each of 10,000 meshes, and kept the station busy for a round."""
_HISTORY_READINGS: Final = 1_000_000
_REVIEW_READINGS: Final = 4_000
"""A review's work grows with the readings that it rehearses, so it waits a round for every so many."""
_TREND_ROUNDS: Final = 12
_REHEARSALS: Final = 2
_BLIND_CELLS: Final = 256
_BLIND_NAMES: Final = 64
_CROWD: Final = 4
"""So many times k + 1 readings are surely no outliers, and dear to send."""


def blind(query: ChannelQuery) -> Lane:
    cap = min(query.k + 1, MAX_CELLS)
    return Lane(spans.zones((spans.EVERYTHING, NAMES, 1)), cap, _BLIND_CELLS, _BLIND_NAMES)


def sparse(values: Ints, fewer: int, reach: int) -> Spans:
    """Where fewer than so many of the sorted `values` lie less than `reach` away."""
    if len(values) < fewer:
        return spans.EVERYTHING
    lows, highs = values[fewer - 1 :] - reach + 1, values[: len(values) - fewer + 1] + reach - 1
    lows, highs = lows[lows <= highs], highs[lows <= highs]
    # Both rise already, so the thousands of spans can be joined without sorting them.
    ends = np.flatnonzero(lows[1:] > highs[:-1])
    return spans.outside(
        spans.between(np.append(lows[:1], lows[ends + 1]), np.append(highs[ends], highs[-1:]))
    )


class Need(NamedTuple):
    """What it takes to decide a round at once."""

    names: Spans
    values: Spans
    thin: Spans
    """Where a bucket as wide as the deciding distance may not prove itself crowded."""


def need(scene: Scene, sample: Ints, margin: float = 1.0, sharp: bool = False) -> Need:
    """`sharp` keeps the margin out of a crowd that has a sharp edge."""
    k, bar = scene.query.k, scene.bar

    def fewer(deviations: float) -> int:
        return k + 1 + round(margin * deviations * sqrt(k + 1))

    pad = int(margin * PAD * bar)
    values = spans.grown(sparse(sample, fewer(VALUE_MARGIN), bar), bar + pad)
    if sharp:
        needless = spans.outside(spans.grown(sparse(sample, _CROWD * (k + 1), bar), bar))
        values = spans.without(values, needless)
    thin = sparse(sample, fewer(COUNT_MARGIN), (bar + 1) // 2)
    return Need(spans.grown(sparse(sample, fewer(NAME_MARGIN), bar), pad), values, thin)


def forecasts(history: Sequence[Scene]) -> list[Ints]:
    """Each round's readings, carried along the drift of their crowd into the coming rounds."""
    samples = [scene.sample for scene in history]
    if len(history) < _TREND_ROUNDS:
        return samples
    crowded = [spans.outside(sparse(s.sample, s.query.k + 1, s.bar)) for s in history]
    crowds = spans.union(*crowded)
    crowds = crowds[np.all([spans.touches(each, *crowds.T) for each in crowded], axis=0)]
    if not len(crowds):
        return samples
    middles = []
    for each in crowded:
        first, stop = spans.overlap(each, *crowds.T)
        middles.append((each[first, 0] + each[stop - 1, 1]) / 2)
    speed = np.polyfit(np.arange(len(history)), np.array(middles) - middles[0], 1)[0]
    moved = []
    for age, sample in enumerate(reversed(samples)):
        rounds = age + LEAD_ROUNDS * (age % 4) / 3
        moved.append(
            np.sort(sample + (np.interp(sample, crowds.ravel(), speed.repeat(2)) * rounds).astype(int))
        )
    return moved[::-1]


def direct(history: Sequence[Scene], sharp: bool = False, caution: float = 1) -> Lane:
    # Few rounds show little of the noise, so the margin makes up for it.
    margin = caution + 2 / len(history)
    needs = [need(*pair, margin, sharp) for pair in zip(history, forecasts(history), strict=True)]
    names, values, thin = (spans.union(*column) for column in zip(*needs, strict=True))
    names = spans.join(names, spans.lengths(spans.gaps(names)) < history[-1].bar // 2)
    lane = _draft(history, names, spans.union(names, values), thin, 3)
    top = history[-1].query.top
    if top and any(scene.likely_cut == 0 and scene.readings > 2 * top for scene in history):
        return replace(lane, first=top, among=((LOWEST, HIGHEST),))
    return lane


def surveys(history: Sequence[Scene]) -> list[Lane]:
    k, recent = history[-1].query.k, history[-REVIEW_ROUNDS:]
    peopled = spans.union(*(spans.outside(sparse(scene.sample, k // 2 + 1, scene.bar)) for scene in recent))
    names = spans.outside(spans.grown(peopled, history[-1].bar))
    thin = spans.union(*(need(scene, scene.sample).thin for scene in recent))
    return [_draft(recent, names, names, thin, parts) for parts in SURVEY_PARTS]


def _draft(history: Sequence[Scene], names: Spans, values: Spans, thin: Spans, parts: int) -> Lane:
    latest = history[-1]
    if latest.readings > STATION_NAMES and latest.likely_within(names) > STATION_NAMES:
        names = names[:0]
    coarse = min(scene.bar for scene in history)
    fine = max(1, coarse // parts)
    # A bucket cut short proves little, and a short zone saves less than its edges cost.
    dense = spans.outside(spans.union(values, thin))
    crowd, length = _CROWD * (latest.query.k + 1), spans.lengths(dense)
    stub = np.column_stack([dense[:, 1] + 1 - length % coarse, dense[:, 1]])
    dense[:, 1] -= np.where(spans.held(stub, latest.sample) > crowd, 0, length % coarse)
    dense = dense[(length >= 2 * coarse) | (spans.held(dense, latest.sample) > crowd)]
    middling = spans.outside(spans.union(values, dense))
    middling = middling[spans.lengths(middling) >= 2 * coarse]
    layers = (names, NAMES, 1), (dense, COUNT, coarse), (middling, COUNT, fine), (spans.EVERYTHING, VALUES, 1)
    lane = Lane(spans.zones(*layers))
    if lane.scale(COUNT).size > MAX_CELLS:
        return blind(latest.query)
    exact = spans.outside(spans.union(dense, middling))
    cells = max(_BLIND_CELLS, _limit(latest, exact))
    cap = blind(latest.query).cap
    return replace(lane, cap=cap, cells=cells, names=_limit(latest, names))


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
        while len(self.history) > 1 and len(self.history) * len(scene.sample) > _HISTORY_READINGS:
            self.history.popleft()
            self.jumps.popleft()

    @property
    def restless(self) -> bool:
        return sum(self.jumps) > 2 and len(self.history) > 4

    def split(self) -> tuple[list[Scene], list[Scene]]:
        """The rounds to draft from, and those to rehearse on."""
        history, jumps = list(self.history), np.flatnonzero(self.jumps)
        if self.restless:
            # The readings keep jumping, so drafts must prove themselves on rounds that they have not seen.
            return history[:-4], history[-4:]
        history = history[jumps[-1] :] if len(jumps) else history
        return history, history[-_REHEARSALS:]

    def one_pass(self, current: Lane) -> list[Price]:
        """The current lane, then direct ones."""
        history, trials = self.split()
        kept = _price(current, trials)
        if kept.another < 1 and not current.first:
            close = sum(not _covers(current, scene) for scene in history[-REVIEW_ROUNDS:]) / REVIEW_ROUNDS
            kept = kept._replace(another=max(kept.another, CLOSE_CALL * close))
        prices = [kept, _price(direct(history), trials)]
        if prices[1].now_uc > PASS_UC:
            prices.append(_price(direct(history, sharp=True), trials))
        return prices

    def two_pass(self) -> list[Price]:
        history, trials = self.split()
        drafts = dict.fromkeys([*surveys(history), blind(trials[0].query)])
        prices = [_price(lane, trials) for lane in drafts]
        return [price._replace(another=1) for price in prices]


def _jumped(before: Scene, after: Scene) -> bool:
    """Whether many readings now lie where outliers would have."""
    lonely = sparse(before.sample, before.query.k + 1, before.bar)
    return bool(spans.held(lonely, after.sample).sum() > 3 * spans.held(lonely, before.sample).sum() + 30)


def _covers(lane: Lane, scene: Scene, margin: float = CLOSE_MARGIN) -> bool:
    """Whether the lane has what the scene needs, and some to spare."""
    names, values, _ = need(scene, scene.sample, margin, sharp=True)
    unnamed = spans.of((zone.low, zone.high) for zone in lane.zones if zone.kind != NAMES)
    vague = spans.of((zone.low, zone.high) for zone in lane.zones if zone.width > 1)
    lacking = spans.union(
        spans.without(names, spans.outside(unnamed)), spans.without(values, spans.outside(vague))
    )
    return not spans.held(lacking, scene.sample).any()


def _price(lane: Lane, trials: Sequence[Scene]) -> Price:
    outcomes = [scene.rehearse(lane, Picture.blank()) for scene in trials]
    later = [finishing_uc(after) for after in outcomes if not after.finding.decided]
    now_uc = float(np.mean([len(scene.sent(lane)) for scene in trials])) * MEAN_BYTE_UC
    return Price(lane, now_uc, sum(later) / len(trials), len(later) / len(trials))


def _fits(lanes: Sequence[Lane], scenes: Sequence[Scene]) -> bool:
    room_bytes = scenes[0].mesh.room_bytes
    return not room_bytes or sum(map(len, map(Scene.sent, scenes, lanes))) <= room_bytes


class Planner:
    def __init__(self, channels: Sequence[ChannelQuery]) -> None:
        self.plan = Query(tuple(blind(query) for query in channels))
        self._hurried = 0
        """For so many more rounds it plans as if there could be no second pass."""
        self._tracks = [_Track() for _ in channels]
        self._seen = 0
        self._rest = 0
        """Rounds until the next review."""
        self._expects_pull = False
        self._failed = False
        """The plan has served a round badly, and has yet to be reviewed."""

    def observe(self, scenes: Sequence[Scene], hurried: bool = False, overdue: bool = False) -> None:
        """Learn from the end of a round. If the plan served it badly, it is reviewed at once.

        `hurried` says that the mesh had no time for a pass after its first Answers. If the verdict is
        `overdue`, the review is left to `idle`.
        """
        self._hurried = HISTORY_ROUNDS if hurried else max(0, self._hurried - 1)
        for track, scene in zip(self._tracks, scenes, strict=True):
            track.add(scene)
        self._rest -= 1
        self._seen += 1
        missed = scenes[0].finding.picture.queries > 1 + self._expects_pull
        missed |= not all(scene.finding.decided for scene in scenes)
        jumped = any(track.jumps[-1] and not track.restless for track in self._tracks)
        self._failed |= missed or jumped
        if self._failed and not overdue:
            self.idle()

    def idle(self) -> None:
        """Make any review that is due now, while no gateway waits for the result."""
        if self._failed:
            self._failed = False
            self._review(failed=True)
        elif self._rest <= 0 and self._seen:
            self._review()

    def _review(self, failed: bool = False) -> None:
        if self._hurried and self._review_in_a_hurry(failed):
            return
        options = [track.one_pass(lane) for track, lane in zip(self._tracks, self.plan.lanes, strict=True)]
        pass_uc = self._tracks[0].history[-1].mesh.pass_uc
        kept, kept_uc = cheapest([own[:1] for own in options], pass_uc)
        chosen, chosen_uc = cheapest(options, pass_uc)
        if chosen_uc > pass_uc:
            options = [own + track.two_pass() for own, track in zip(options, self._tracks, strict=True)]
            chosen, chosen_uc = cheapest(options, pass_uc)
        fresh = Query(tuple(price.lane for price in chosen))
        if (kept_uc - chosen_uc) * PAYBACK_ROUNDS > PASS_UC + len(fresh.encode()) * MEAN_BYTE_UC:
            self.plan, kept = fresh, chosen
        self._expects_pull = any(price.another == 1 for price in kept)
        # A plan that expects a pull has no margins to wear away, so it needs looking at less often.
        usual = max(REVIEW_ROUNDS * (4 if self._expects_pull else 1), len(self._tracks))
        work = sum(len(track.history[-1].sample) for track in self._tracks) // _REVIEW_READINGS
        self._rest = min(max(usual, work), self._seen * (1 + work // REVIEW_ROUNDS))

    def _review_in_a_hurry(self, failed: bool) -> bool:
        """Sending a plan is a risk in itself then, so one is kept for as long as it has the usual margins.

        Returns False if the mesh has no room for a plan that decides alone.
        """
        histories = [track.split()[0] for track in self._tracks]
        if failed or not all(
            _covers(lane, each[-1], 1) for lane, each in zip(self.plan.lanes, histories, strict=True)
        ):
            lanes = tuple(direct(each, caution=HURRIED_MARGIN) for each in histories)
            if not _fits(lanes, [each[-1] for each in histories]):
                return False
            self.plan = Query(lanes)
        self._expects_pull, self._rest = False, REVIEW_ROUNDS // 2
        return True
