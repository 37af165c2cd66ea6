"""Which of many columns a round has, in bytes that grow with those and not with the site."""

import numpy as np
from numpy.typing import NDArray


def pack_rising(numbers: NDArray[np.int64]) -> bytes:
    """Each step from one to the next, with how often it is repeated. A logger's columns take a few pairs."""
    steps = numbers.copy()
    steps[1:] -= numbers[:-1]
    is_last = np.ones(len(steps), bool)
    is_last[:-1] = steps[:-1] != steps[1:]
    (lasts,) = is_last.nonzero()
    pairs = np.empty((len(lasts), 2), "<u4")
    pairs[:, 0], pairs[:, 1] = steps[lasts], lasts + 1
    pairs[1:, 1] = lasts[1:] - lasts[:-1]
    return pairs.tobytes()


def unpack_rising(body: bytes) -> NDArray[np.int64]:
    steps, counts = np.frombuffer(body, "<u4").reshape(-1, 2).astype(np.int64).T
    return steps.repeat(counts).cumsum()
