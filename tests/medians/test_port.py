"""Batches between a peer's outbox and a station's port."""

import pytest

from harness.sites import random_site
from oddspan.errors import DecodeError
from oddspan.medians.outbox import WINDOW, MedianOutbox
from oddspan.protocol.medians import MedianBatch, MedianGap, MedianRow
from oddspan.protocol.messages import GatewayToStation, StationToGateway
from oddspan.site.history import History
from oddspan.station.median_intake import MedianIntake

ROW = MedianRow(3, 120_000, 601.5, 11.25, 0)
BATCHES = [MedianBatch([ROW._replace(block=block)]) for block in range(WINDOW + 1)]


@pytest.fixture
def history(tmp_path):
    return History.begin(random_site(tmp_path, "star", 8))


def test_a_batch_is_repeated_ever_more_rarely_and_at_once_for_a_new_leader():
    outbox = MedianOutbox(BATCHES)
    assert [second for second in range(200) if outbox.due(second)] == [0, 5, 15, 35, 75, 135, 195]
    outbox.hear(StationToGateway(7, leads=True))
    assert outbox.due(200) == BATCHES[:WINDOW]
    outbox.hear(StationToGateway(7, leads=True, archived=[BATCHES[1].digest]))
    assert outbox.due(201) == BATCHES[WINDOW:]


def test_a_receipt_follows_only_the_saving(history):
    intake = MedianIntake()
    intake.hear(2, GatewayToStation(0, medians=BATCHES[:2]), history)
    intake.tend(lambda batch: False)
    assert not intake.receipts
    intake.tend(lambda batch: batch == BATCHES[1])
    assert intake.receipts == {2: [BATCHES[1].digest]}


def test_a_batch_waits_until_the_log_has_its_peers_revision(history):
    intake = MedianIntake()
    intake.hear(0, GatewayToStation(0, medians=BATCHES[:1], digest=b"another"), history)
    intake.tend(lambda batch: True)
    assert not intake.receipts


@pytest.mark.parametrize(
    "cells",
    [
        {"sensor": 8},
        {"revision": 1},
        {"value": None},
        {"gap": MedianGap.RESTARTED},
        {"value": float("inf")},
        {"temperature": float("nan")},
    ],
)
def test_an_impossible_median_is_refused(history, cells):
    with pytest.raises(DecodeError, match="a median"):
        MedianIntake().hear(0, GatewayToStation(0, medians=[MedianBatch([ROW._replace(**cells)])]), history)
