"""A feed's slices, made so small that a few records are a long backlog, with a tail and a leap."""

import random
from contextlib import ExitStack, contextmanager
from unittest.mock import patch

from oddspan.feed.held import Stage


@contextmanager
def small_slices(seed):
    draw = random.Random(f"slices {seed}")
    size = draw.choice([600, 600, 1500, 3000])
    sizes = {
        "cells._LOADED_CELLS": size // 12,
        "files.BULK_BYTES": size * 2 // 3,
        "files.STEP_BYTES": size * 10 // 3,
        "queues.STEP_BYTES": dict.fromkeys(Stage, size),
        "rounds.LEAP_ROUNDS": draw.choice([5, 20, 2000]),
        "rounds.STEP_CELLS": draw.choice([100, 200]),
        "tails.LONG_BYTES": size * 3 // 2,
        "text.PIECE_BYTES": size // 2,
    }
    with ExitStack() as stack:
        for name, each in sizes.items():
            stack.enter_context(patch(f"oddspan.feed.{name}", each))
        yield
