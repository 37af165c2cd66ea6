"""The HTTP interface reads a station's queue while the replica's thread changes it."""

import pytest

from harness.interleaving import interleavings
from harness.log.stations import Stations
from harness.log.workload import exact
from oddspan.log import node as nodes
from oddspan.log import queue as queues
from oddspan.log.draft import draft_of
from oddspan.log.order import End

DRAFTS = {tick: draft_of(exact(tick)) for tick in range(5)}
QUEUED = 0, 2, 3
CHANGES = {
    "a round is decided": (lambda queue: queue.add(DRAFTS[4]), (0, 2, 3, 4)),
    "a skipped round is decided": (lambda queue: queue.add(DRAFTS[1]), (0, 1, 2, 3)),
    "a round is saved": (
        lambda queue: queue.settle(End().then(DRAFTS[0]), lambda draft: draft.name.tick == 0),
        (2, 3),
    ),
}


@pytest.mark.parametrize("held_bytes", [queues.HELD_BYTES, 0])
@pytest.mark.parametrize("interrupted", ["reader", "writer"])
@pytest.mark.parametrize("what", CHANGES)
def test_a_page_of_pending_rounds_is_from_before_or_after_a_change(
    monkeypatch, what, interrupted, held_bytes
):
    monkeypatch.setattr(queues, "HELD_BYTES", held_bytes)
    node, (change, after) = Stations().machines["a"].replica_node, CHANGES[what]
    order = 1 if interrupted == "reader" else -1

    def prepare():
        queue = queues.Queue((), End())
        for tick in QUEUED:
            queue.add(DRAFTS[tick])
        return (lambda: node.pending(0, 9, queue), lambda: change(queue))[::order]

    for results in interleavings(prepare):
        page, _ = results[::order]
        assert page in ([exact(tick) for tick in ticks] for ticks in (QUEUED, after))


@pytest.mark.parametrize("interrupted", ["reader", "writer"])
def test_pending_rounds_are_dated_from_the_end_of_the_log_that_they_follow(monkeypatch, interrupted):
    monkeypatch.setattr(nodes, "foreseen", lambda end, forecast, *_: (end.rounds, forecast[0].number))
    node, (save, _) = Stations().machines["a"].replica_node, CHANGES["a round is saved"]
    order = 1 if interrupted == "reader" else -1

    def prepare():
        queue = queues.Queue([DRAFTS[0], DRAFTS[1]], End())
        return (lambda: node.pending(0, 9, queue), lambda: save(queue))[::order]

    assert {results[::order][0] for results in interleavings(prepare)} <= {(0, 0), (1, 1)}
