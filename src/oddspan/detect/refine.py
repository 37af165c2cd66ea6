"""The next query: refine or pull.

A piece in doubt needs its readings' names. Their distances need exact values only in a ring around it, from
its lower to its upper bound; nearer pieces matter by their counts alone. So there are three ways on:

    pull     names in doubt and values in the rings, which normally decides the round
    values   values in both, or as fine a histogram as a link allows; names follow in a further pass
    split    counts in buckets a third of the deciding distance, then a smaller pull

Each is priced at the busiest relay, with the pass that would follow it. With time for one pass only, or where
queries cost nothing, the answer is always a pull.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import Final

import numpy as np

from oddspan.detect import spans
from oddspan.detect.cost import RELAY_BYTES, ChannelState, Price, cheapest
from oddspan.detect.query import COUNT, MAX_CELLS, NAMES, VALUES, Lane, Query
from oddspan.detect.spans import Mask, Spans

RELAY_READINGS: Final = 2048
"""The most names, or values, that a relay is asked to hold for a channel: about 6 KB. Only a verdict that
needs more gets more, where the branches share them."""
SPLIT_CELLS: Final = 192
_EDGE_BITS: Final = 7
"""What one more zone adds to a query. A gap whose readings cost less is not worth leaving out."""
_VALUE_BITS: Final = 5
_MANY_TIES: Final = 4
"""Times n. Each branch sends its own first n, so fewer are cheaper to name outright."""
LATE_PASS: Final = 1.5
"""Later passes are so much dearer than their charge, as they bring the verdict near the deadline."""
LAST_PASSES: Final = 0.1
"""The weight of a pull that may not guess the top-n cut. After coarse buckets it can name most readings."""
_GUESS_SAVING_UC: Final = 15
"""Guessing the top-n cut risks a further pass, so it must save at least this."""


def next_query(scenes: Sequence[ChannelState], passes_left: int) -> Query:
    """The cheapest query that takes every undecided channel on."""
    open_rows = [row for row, scene in enumerate(scenes) if not scene.finding.decided]
    lanes = [Lane()] * len(scenes)
    for row in open_rows:
        lanes[row] = pull(scenes[row], guess=passes_left > 1)
    costs = {row: scenes[row].pass_uc(lanes[row]) for row in open_rows if scenes[row].mesh.share}
    pass_uc = LATE_PASS * scenes[0].mesh.pass_uc * max(1, scenes[0].finding.histogram.queries)
    if passes_left > 1 and sum(costs.values()) > pass_uc:
        options = [
            [_price(scenes[row], lane) for lane in (lanes[row], *refinements(scenes[row]))]
            for row in open_rows
        ]
        for row, price in zip(open_rows, cheapest(options, pass_uc)[0], strict=True):
            lanes[row] = price.lane
    size = 0
    for row in costs if passes_left > 1 else ():  # What a relay could not hold waits for the next pass.
        own = len(scenes[row].sent(lanes[row]))
        if size and not scenes[row].mesh.can_hold(size + own):
            lanes[row] = Lane()
        else:
            size += own
    roomy = list(map(_with_room, scenes, lanes))
    if roomy != lanes and sum(map(len, map(ChannelState.sent, scenes, roomy))) <= RELAY_BYTES:
        return Query(tuple(roomy))
    return Query(tuple(lanes))


def _with_room(scene: ChannelState, lane: Lane) -> Lane:
    """A verdict needs the name of every proved outlier, and nobody knows how the branches share those."""
    finding, threshold, sensors = scene.finding, scene.query.threshold, scene.mesh.sensors
    if threshold is None or all(zone.kind != NAMES for zone in lane.zones):
        return lane
    proved = int(scene.counts[finding.threshold_doubt & (finding.lower > threshold)].sum())
    if proved * sensors <= lane.names * max(scene.readings, sensors):
        return lane
    most = min(1 << sensors.bit_length(), MAX_CELLS)
    return replace(lane, cells=most, names=most)


def _price(scene: ChannelState, lane: Lane) -> Price:
    after = scene.rehearse(lane, scene.finding.histogram)
    if after.finding.decided:
        return Price(lane, scene.pass_uc(lane), 0, 0)
    return Price(lane, scene.pass_uc(lane), finishing_uc(after), 1)


def finishing_uc(scene: ChannelState) -> float:
    """The cost of a pull that no limit cuts short. One that is cut short looks cheap, but decides nothing."""
    guessing, sure = (
        scene.pass_uc(replace(lane, cells=MAX_CELLS, names=MAX_CELLS) if lane.zones else lane)
        for lane in (pull(scene), pull(scene, guess=False))
    )
    return guessing + LAST_PASSES * (sure - guessing)


def pull(scene: ChannelState, guess: bool = True) -> Lane:
    sure = _pull(scene, *_wanted(scene, scene.finding.cut))
    if guess and scene.mesh.share and scene.query.top and scene.likely_cut > scene.finding.cut:
        doubt, rings = _wanted(scene, scene.likely_cut)
        if doubt.any():
            likely = _pull(scene, doubt, rings)
            if scene.pass_uc(likely) + _GUESS_SAVING_UC < scene.pass_uc(sure):
                return likely
    return sure


def refinements(scene: ChannelState) -> list[Lane]:
    histogram = scene.finding.histogram
    doubt, rings = _wanted(scene, max(scene.finding.cut, scene.likely_cut))
    vague = (doubt & ~histogram.exact) | rings
    if not vague.any():
        return []
    region = _bridged(scene, histogram.spans(vague), _VALUE_BITS)
    values = limited(scene, Lane(spans.zones((region, VALUES, 1))))
    # A histogram with no more cells than are known is cheap, tells nothing, and would be asked for again.
    cells = max(SPLIT_CELLS, 2 * len(region))
    lanes = [values, *[replace(values, cells=cells)] * bool(cells >= 2 * vague.sum())]
    width = scene.bar // 3
    if width > 1 and spans.lengths(region).sum() // width < min(MAX_CELLS // 2, 8 * scene.readings):
        lanes.append(limited(scene, Lane(spans.zones((region, COUNT, width)))))
    return lanes


def limited(scene: ChannelState, lane: Lane) -> Lane:
    """Give a follow-up its limits. They grow if a round drags on, so that every round can end."""
    growth = 2 * max(0, scene.finding.histogram.queries - 3) if scene.mesh.share else 11
    most, cap = min(RELAY_READINGS << growth, MAX_CELLS), min(scene.query.k + 1, MAX_CELLS)
    return replace(lane, cap=cap, cells=most, names=most)


def _wanted(scene: ChannelState, cut: int) -> tuple[Mask, Mask]:
    """The pieces in doubt if the n-th greatest distance is `cut` or more, and those that their rings need."""
    finding, histogram, threshold = scene.finding, scene.finding.histogram, scene.query.threshold
    ranked = finding.top_doubt & (finding.upper >= cut)
    doubt = finding.threshold_doubt | ranked
    least = np.where(ranked, cut, threshold or 0)
    if threshold is not None:
        least = np.where(finding.threshold_doubt, least.clip(max=threshold), least)
    vague = doubt & ~(histogram.exact & (finding.lower == finding.upper))
    low, high = histogram.low[vague], histogram.high[vague]
    near, far = np.maximum(finding.lower, least)[vague], finding.upper[vague]
    ring = spans.between(np.append(low - far, low + near), np.append(high - near, high + far))
    within = spans.between(low - far, high + far)
    uncounted = (
        histogram.more
        & (histogram.count <= scene.query.k)
        & spans.touches(within, histogram.low, histogram.high)
    )
    return doubt, uncounted | (~histogram.exact & spans.touches(ring, histogram.low, histogram.high))


def _pull(scene: ChannelState, doubt: Mask, rings: Mask) -> Lane:
    histogram, tied = scene.finding.histogram, _tied(scene, doubt)
    name_bits = scene.mesh.sensors.bit_length()
    names = _bridged(scene, histogram.spans(doubt & ~tied), name_bits, histogram.spans(tied))
    values = _bridged(
        scene, spans.union(names, histogram.spans(rings | (tied & ~histogram.exact))), _VALUE_BITS
    )
    lane = Lane(spans.zones((names, NAMES, 1), (values, VALUES, 1)))
    if lane.zones:
        lane = limited(scene, lane)
    if tied.any():
        among = histogram.spans(tied)
        empty = ~spans.touches(histogram.spans(~tied), *spans.gaps(among).T)
        lane = replace(
            lane, first=scene.query.top or 0, among=tuple(map(tuple, spans.join(among, empty).tolist()))
        )
    return lane


def _tied(scene: ChannelState, doubt: Mask) -> Mask:
    """Pieces whose readings at best tie with the n-th, if they are many. Only the first n can be listed."""
    finding, histogram, query = scene.finding, scene.finding.histogram, scene.query
    if histogram.order is not None:  # The relays' first n are not the roster's.
        return np.zeros_like(doubt)
    tied: Mask = ~finding.threshold_doubt & (finding.lower == finding.cut) & (finding.upper == finding.cut)
    if query.threshold != 0:
        # A narrow, crowded piece most likely holds only such ties, at distance 0.
        tied |= scene.counts > 2 * (query.k + 1) * (histogram.high - histogram.low + 1)
    return tied & doubt & bool(query.top and scene.counts[tied & doubt].sum() > _MANY_TIES * query.top)


def _bridged(scene: ChannelState, region: Spans, bits: int, barred: Spans | None = None) -> Spans:
    """Close the gaps whose readings, at so many bits each, cost the busiest relay less than two edges."""
    histogram, between = scene.finding.histogram, spans.gaps(region)
    totals = np.append(0, np.cumsum(scene.counts))
    first, stop = spans.overlap(np.column_stack([histogram.low, histogram.high]), *between.T)
    close = (totals[stop] - totals[first]) * (scene.mesh.share or 1) * bits <= 2 * _EDGE_BITS
    return spans.join(region, close if barred is None else close & ~spans.touches(barred, *between.T))
