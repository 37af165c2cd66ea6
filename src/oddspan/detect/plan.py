"""The standing plan: the query that the mesh answers each round unasked.

The outlook says how safe each place is from an outlier. From it the planner drafts three plans for a channel:

    direct   names wherever they are worth the passes that they spare, values within the deciding distance D
             of there, and elsewhere counts in buckets of D, or a third of D where thin. It decides alone.
    survey   the same only where outliers are usual, and else counts in buckets of a fraction of D.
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
from functools import cached_property
from typing import Final

import numpy as np

from oddspan.detect import spans
from oddspan.detect.cost import CUT_MARGIN, MEAN_BYTE_UC, PASS_UC, ChannelState, Mesh, Price, cheapest
from oddspan.detect.histogram import ChannelHistogram
from oddspan.detect.outlook import TREND_ROUNDS, Drift, Outlook, safety_for
from oddspan.detect.query import COUNT, HIGHEST, LOWEST, MAX_CELLS, NAMES, VALUES, ChannelQuery, Lane, Query
from oddspan.detect.refine import RELAY_READINGS, finishing_uc
from oddspan.detect.regulars import MOST_REGULARS, Regulars
from oddspan.detect.spans import Spans

HISTORY_ROUNDS: Final = 32
"""More rounds show more of the noise and the drift, and make a review slower."""
REVIEW_ROUNDS: Final = 8
PAYBACK_ROUNDS: Final = 20
"""A new plan must repay its sending within this many rounds."""
NAME_BYTES: Final = 2
"""A place is named if its chance of a doubt, times the price of a pass, is more than a name's price."""
VALUE_SAFETY: Final = 0.7
"""More than that of names, since a value costs less."""
DIRECT_PARTS: Final = 3
SURVEY_PARTS: Final = (4, 6, 8, 12)
"""Buckets to the deciding distance."""
SURVEY_SAFETY: Final = 1.2
"""A survey names what a pull would often have to."""
HURRIED_SAFETY: Final = 6
"""Where a round that the plan does not decide stays undecided."""
HURRIED_RISK: Final = 0.003
STATION_NAMES: Final = 500_000
"""A plan that is likely to name more takes only their values. One that was drafted from a round in doubt has
named 20,000,000 readings, few enough for each of 10,000 meshes, and kept the station busy for a round."""
_SPARE_NAMES: Final = 4
"""A fleet's plan names all its values, if the busiest relay is likely to carry no more of them than this."""
_HISTORY_READINGS: Final = 1_000_000
_REVIEW_READINGS: Final = 4_000
"""A review's work grows with the readings that it rehearses, so it waits a round for every so many."""
_DESERTED: Final = -3
"""The safety of a place in which nearly every reading is an outlier."""
_COARSE_SAFETY: Final = 3
_ZONE_VALUES: Final = 8
"""So many cost about as much as a zone of a few counts."""
_REGULAR_BYTES: Final = 2
_WATCH_BYTES: Final = 8
"""A watch list grows by so much for each lane among which it is split."""
_SHORT_PLAN_BYTES: Final = 200
_BRANCH_PART: Final = 0.1
_REHEARSALS: Final = 2
_BLIND_CELLS: Final = 256
_BLIND_NAMES: Final = 64
_CROWD: Final = 4
"""So many times k + 1 readings are surely no outliers, and dear to send."""


def blind(query: ChannelQuery) -> Lane:
    cap = min(query.k + 1, MAX_CELLS)
    return Lane(spans.zones((spans.EVERYTHING, NAMES, 1)), cap, _BLIND_CELLS, _BLIND_NAMES)


class Drafter:
    """One channel's possible lanes, and their prices."""

    def __init__(
        self, history: Sequence[ChannelState], trials: Sequence[ChannelState], regulars: int
    ) -> None:
        self._history, self.trials, self._most_regulars = history, trials, regulars
        self._drift = Drift(history)
        self._typical = trials if trials[-1] is history[-1] else [*history, *trials][::-4]
        """The rounds on which bytes are priced. Where readings keep jumping, the last are no guide."""

    @cached_property
    def _outlook(self) -> Outlook:
        return Outlook(self._history, self._drift)

    @cached_property
    def _regulars(self) -> Regulars:
        return Regulars(self._outlook, self._most_regulars)

    @cached_property
    def _coarse(self) -> int:
        """A bucket that can prove itself crowded. A top-n cut below it would put every crowd in doubt."""
        return min(scene.bar_with(2 * CUT_MARGIN) for scene in self._history)

    def risk(self, current: Lane) -> float:
        """Until the next review."""
        return Outlook(self._history, self._drift, REVIEW_ROUNDS).risk(current)

    def one_pass(self, current: Lane) -> list[Price]:
        """The current lane, then direct ones."""
        mesh = self._history[-1].mesh
        name_uc = NAME_BYTES * MEAN_BYTE_UC * mesh.share
        safety = min(safety_for(mesh.pass_uc / name_uc), HURRIED_SAFETY) if name_uc else HURRIED_SAFETY
        drafts = dict.fromkeys(self.direct(safety, sharp) for sharp in (False, True))
        risks = {current: self.risk(current)} | {lane: self._outlook.risk(lane) for lane in drafts}
        return list(map(self._price, risks, risks.values()))

    def two_pass(self) -> list[Price]:
        """The survey that finer ones do not improve on, the same with fewer names, and the blind lane."""
        prices: dict[int, Price] = {}
        for parts in SURVEY_PARTS:
            prices[parts] = self._price(self.survey(parts, SURVEY_SAFETY), 1)
            best = min(reversed(prices), key=lambda each: prices[each].now_uc + prices[each].later_uc)
            if parts != best:
                break
        return [prices[best], self._price(self.survey(best, _DESERTED), 1), self.blindly()]

    def blindly(self) -> Price:
        return self._price(blind(self.trials[0].query), 1)

    def direct(self, safety: float, sharp: bool = False, spare_names: bool = False) -> Lane:
        """`sharp` keeps the margin out of a crowd that has a sharp edge."""
        outlook, fine = self._outlook, max(1, self._coarse // DIRECT_PARTS)
        values = outlook.reach(safety + VALUE_SAFETY)
        if sharp:
            values = spans.without(values, spans.outside(outlook.exposed(self._crowd)))
        values = spans.union(values, outlook.unsafe(safety, fine))
        names = outlook.unsafe(safety)
        if spare_names and self._are_few(both := spans.union(names, values)):
            names = both
        lane = self._draft(names, values, fine, safety)
        top = self._history[-1].query.top
        if top and any(scene.likely_cut == 0 and scene.readings > 2 * top for scene in self._history):
            return replace(lane, first=top, among=((LOWEST, HIGHEST),))
        return lane

    def _are_few(self, region: Spans) -> bool:
        latest = self._history[-1]
        return (
            latest.readings > STATION_NAMES
            and latest.likely_within(region) * latest.mesh.share <= _SPARE_NAMES
        )

    def survey(self, parts: int, safety: float) -> Lane:
        outlook = self._outlook
        names = outlook.unsafe(safety)
        values = spans.without(spans.grown(names, outlook.bar), spans.outside(outlook.exposed(self._crowd)))
        # Buckets prove most if they just fit. Few rounds show little of how far the top-n cut may fall.
        least = min(scene.bar_with(CUT_MARGIN / len(self._history) ** 0.5) for scene in self._history)
        return self._draft(names, values, max(1, least // parts), _COARSE_SAFETY)

    @property
    def _crowd(self) -> int:
        return _CROWD * (self._history[-1].query.k + 1)

    def _draft(self, names: Spans, values: Spans, fine: int, safety: float) -> Lane:
        """Buckets are coarse where they have this safety."""
        latest, coarse, crowd = self._history[-1], self._coarse, self._crowd
        names = spans.join(names, spans.lengths(spans.gaps(names)) < coarse // 2)
        values = spans.union(names, values)
        if latest.readings > STATION_NAMES and latest.likely_within(names) > STATION_NAMES:
            names = names[:0]
        thin = self._outlook.unsafe(safety, coarse)
        # A coarse bucket proves nothing of the readings beside it, so those must be as crowded.
        dense = self._whole_buckets(
            spans.outside(spans.grown(spans.union(values, thin), coarse * 2 // 3)), coarse
        )
        # A short zone saves less than its edges cost.
        dense = dense[(spans.lengths(dense) >= 2 * coarse) | (spans.held(dense, latest.sample) > crowd)]
        middling = spans.outside(spans.union(values, dense))
        middling = middling[
            (spans.lengths(middling) >= 2 * coarse) | (spans.held(middling, latest.sample) > _ZONE_VALUES)
        ]
        counted = (dense, COUNT, coarse), (middling, COUNT, fine)
        lane = Lane(spans.zones((names, NAMES, 1), *counted, (spans.EVERYTHING, VALUES, 1)))
        if lane.scale(COUNT).size > MAX_CELLS:
            return blind(latest.query)
        return replace(
            lane,
            cap=blind(latest.query).cap,
            cells=max(_BLIND_CELLS, _limit(latest, spans.outside(spans.union(dense, middling)))),
            names=_limit(latest, names),
            regulars=self._regulars.within(names),
        )

    def _whole_buckets(self, region: Spans, width: int) -> Spans:
        """Without each span's last bucket, if that is cut short and holds no crowd."""
        extra = spans.lengths(region) % width
        stubs = np.column_stack([region[:, 1] + 1 - extra, region[:, 1]])
        extra[spans.held(stubs, self._history[-1].sample) > self._crowd] = 0
        return np.column_stack([region[:, 0], region[:, 1] - extra])

    def _price(self, lane: Lane, risk: float) -> Price:
        trials = self.trials
        outcomes = [scene.rehearse(lane, ChannelHistogram.blank()) for scene in trials]
        later = [finishing_uc(after) for after in outcomes if not after.finding.decided]
        # One round in doubt among several may be chance, which the risk has counted.
        another = max(risk, len(later) / len(trials) * (len(later) >= min(2, len(trials))))
        size = (
            np.mean([len(scene.sent(lane)) for scene in self._typical])
            + len(Query((lane,)).encode()) / PAYBACK_ROUNDS
        )
        return Price(lane, float(size) * MEAN_BYTE_UC, another * sum(later) / max(1, len(later)), another)


def _limit(scene: ChannelState, region: Spans) -> int:
    """Room for all the region's readings in one branch, as like sensors often share one."""
    return min(
        1 << (int(spans.held(region, scene.sample).sum()) + _BLIND_NAMES - 1).bit_length(), RELAY_READINGS
    )


class _Track:
    """One channel's recent rounds."""

    def __init__(self) -> None:
        self.history: deque[ChannelState] = deque(maxlen=HISTORY_ROUNDS)
        self.jumps: deque[bool] = deque(maxlen=HISTORY_ROUNDS)

    def add(self, scene: ChannelState) -> None:
        before = self.history[-1] if self.history else scene
        self.jumps.append(_jumped(before, scene) or _jumped(scene, before))
        self.history.append(scene)
        rounds = _HISTORY_READINGS // max(1, len(scene.sample))
        while len(self.history) > max(1, rounds, min(TREND_ROUNDS, 4 * rounds)):  # The drift is worth more.
            self.history.popleft()
            self.jumps.popleft()

    @property
    def restless(self) -> bool:
        return sum(self.jumps) > 2 and len(self.history) > 4

    def split(self) -> tuple[list[ChannelState], list[ChannelState]]:
        """The rounds to draft from, and those to rehearse on."""
        history, jumps = list(self.history), np.flatnonzero(self.jumps)
        if self.restless:
            # The readings keep jumping, so drafts must prove themselves on rounds that they have not seen.
            return history[:-4], history[-4:]
        history = history[jumps[-1] :] if len(jumps) else history
        return history, history[-_REHEARSALS:]


def _jumped(before: ChannelState, after: ChannelState) -> bool:
    """Whether many readings now lie where outliers would have."""
    lonely = before.lonely
    return bool(spans.held(lonely, after.sample).sum() > 3 * spans.held(lonely, before.sample).sum() + 30)


def _plan_bytes(prices: Sequence[Price]) -> int:
    return len(Query(tuple(price.lane for price in prices)).encode()) + _WATCH_BYTES * len(prices)


def _is_held(prices: Sequence[Price], mesh: Mesh) -> bool:
    return mesh.can_hold(sum(price.now_uc for price in prices) / MEAN_BYTE_UC)


def _fits(lanes: Sequence[Lane], scenes: Sequence[ChannelState]) -> bool:
    room_bytes = scenes[0].mesh.room_bytes
    return not room_bytes or sum(map(len, map(ChannelState.sent, scenes, lanes))) <= room_bytes


class Planner:
    def __init__(self, channels: Sequence[ChannelQuery]) -> None:
        self.plan = Query(tuple(blind(query) for query in channels))
        self._hurried = 0
        """For so many more rounds it plans as if there could be no second pass."""
        self._tracks = [_Track() for _ in channels]
        self._plain: dict[Lane, Lane] = {}
        """A hurried plan's lanes without their spare names. Reviews go by these, so those stay spare."""
        self._seen = 0
        self._rest = 0
        """Rounds until the next review."""
        self._expects_pull = False
        self._failed = False
        """The plan has served a round badly, and has yet to be reviewed."""

    def observe(self, scenes: Sequence[ChannelState], hurried: bool = False, overdue: bool = False) -> None:
        """Learn from the end of a round. If the plan served it badly, it is reviewed at once.

        `hurried` says that the mesh had no time for a pass after its first Answers. If the verdict is
        `overdue`, the review is left to `idle`.
        """
        self._hurried = HISTORY_ROUNDS if hurried else max(0, self._hurried - 1)
        for track, scene in zip(self._tracks, scenes, strict=True):
            track.add(scene)
        self._rest -= 1
        self._seen += 1
        missed = scenes[0].finding.histogram.queries > 1 + self._expects_pull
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
        elif self._rest <= 0 and self._seen and not self._lacks_a_branch:
            self._review()

    @property
    def _lacks_a_branch(self) -> bool:
        """It would come back with the old plan, and cost a pass."""
        usual = sum(max(scene.readings for scene in track.history) for track in self._tracks)
        return sum(track.history[-1].readings for track in self._tracks) < usual * (1 - _BRANCH_PART)

    def _review(self, failed: bool = False) -> None:
        mesh = self._tracks[0].history[-1].mesh
        most = min(MOST_REGULARS, mesh.spare_plan_bytes // _REGULAR_BYTES)
        named = [len(track.history[-1].finding.histogram.named) for track in self._tracks]
        drafters = [
            Drafter(*track.split(), most * own // max(1, sum(named)))
            for track, own in zip(self._tracks, named, strict=True)
        ]
        if self._hurried and self._review_in_a_hurry(drafters, failed):
            return
        options = [each.one_pass(lane) for each, lane in zip(drafters, self.plan.lanes, strict=True)]
        pass_uc = mesh.pass_uc
        kept, kept_uc = cheapest([own[:1] for own in options], pass_uc)
        chosen, chosen_uc = cheapest(options, pass_uc)
        if chosen_uc > pass_uc or not _is_held(chosen, mesh):
            options = [own + each.two_pass() for own, each in zip(options, drafters, strict=True)]
            # A summary that is too long is lost with all its readings, so bytes grow dearer until it fits.
            for weight in 1, 1.5, 2, 4, 100:
                chosen, chosen_uc = cheapest(options, pass_uc, weight)
                if _is_held(chosen, mesh):
                    break
        if mesh.room_bytes and _plan_bytes(chosen) > (room := _SHORT_PLAN_BYTES + mesh.spare_plan_bytes):
            options = [[*own, each.blindly()] for own, each in zip(options, drafters, strict=True)]
            short = [
                [p for p in own if p is own[-1] or _plan_bytes([p]) * len(options) <= room] for own in options
            ]
            if _is_held((shorter := cheapest(short, pass_uc))[0], mesh):
                chosen, chosen_uc = shorter
        fresh = Query(tuple(price.lane for price in chosen))
        repays = (kept_uc - chosen_uc) * PAYBACK_ROUNDS > PASS_UC + len(fresh.encode()) * MEAN_BYTE_UC
        if repays or _is_held(chosen, mesh) > _is_held(kept, mesh):
            self.plan, kept = fresh, chosen
        self._expects_pull = any(price.another > 0.5 for price in kept)
        # A plan that expects a pull has no margins to wear away, so it needs looking at less often.
        usual = max(REVIEW_ROUNDS * (4 if self._expects_pull else 1), len(self._tracks))
        work = sum(len(track.history[-1].sample) for track in self._tracks) // _REVIEW_READINGS
        self._rest = min(max(usual, work), self._seen * (1 + work // REVIEW_ROUNDS))

    def _review_in_a_hurry(self, drafters: Sequence[Drafter], failed: bool) -> bool:
        """Sending a plan is a risk in itself then, so one is kept for as long as it is nearly sure.

        Returns False if the mesh has no room for a plan that decides alone.
        """
        plain = (self._plain.get(lane, lane) for lane in self.plan.lanes)
        if failed or sum(map(Drafter.risk, drafters, plain)) > HURRIED_RISK:
            lanes = tuple(each.direct(HURRIED_SAFETY, spare_names=True) for each in drafters)
            if not _fits(lanes, [each.trials[-1] for each in drafters]):
                return False
            self.plan = Query(lanes)
            self._plain = dict(zip(lanes, (each.direct(HURRIED_SAFETY) for each in drafters), strict=True))
        self._expects_pull, self._rest = False, REVIEW_ROUNDS // 2
        return True
