"""The product's bounds, made so small that a site of twenty gauges passes them."""

from contextlib import ExitStack, contextmanager
from functools import partial
from unittest.mock import patch

from harness.slices import small_slices
from oddspan.medians.book import MedianBook

SPOOL_BYTES, BOOK_BYTES = 10_000, 1000
SMALL = {
    "api.columns.PART_BYTES": 900,
    "api.columns._TILE_VALUES": 11,
    "api.readings._AT_ONCE": 7,
    "api.readings._NEAR_NOTES": 4,
    "archive.drift.MOST_DRIFTS": 2,
    "archive.drift._SENSORS_AT_ONCE": 5,
    "archive.query.PART_ROWS": 700,
    "archive.store.UNFILED_NOTES": 9,
    "archive.store.UNFILED_ROWS": 150,
    "archive.store._NOTES_AT_ONCE": 3,
    "history.index.CHECKPOINT_ROUNDS": 17,
    "history.index._NOTES_AT_ONCE": 5,
    "medians.book._CHUNK_CELLS": 50,
    "protocol.medians.MOST_ROWS": 15,
    "report.facts.OUTLINED_ROUNDS": 20,
    "web.exceedances.UNASKED_RECORDS": 5,
    "web.sensor_values.LONG_VALUES": 3,
    "web.sensor_values.TURN_BYTES": 500,
}


@contextmanager
def bounds_for(ways, seed):
    with ExitStack() as stack:
        for name, size in SMALL.items() if "small_bounds" in ways else ():
            stack.enter_context(patch(f"oddspan.{name}", size))
        if "small_bounds" in ways:
            stack.enter_context(small_slices(seed))
        if "leap" in ways:
            stack.enter_context(patch("oddspan.feed.rounds.LEAP_ROUNDS", 5))
        if "small_spool" in ways:
            stack.enter_context(patch("oddspan.feed.cells.KEPT_BYTES", SPOOL_BYTES))
            stack.enter_context(
                patch("oddspan.feed.spool.MedianBook", partial(MedianBook, kept_bytes=BOOK_BYTES))
            )
        yield
