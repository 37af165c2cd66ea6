"""Which of many columns a round has, in bytes that grow with those and not with the site."""

import zlib

import numpy as np
from numpy.typing import NDArray


def pack_rising(numbers: NDArray[np.int64]) -> bytes:
    gaps = numbers.astype("<u4")
    gaps[1:] -= gaps[:-1].copy()
    return zlib.compress(gaps.tobytes(), 1, -9)


def unpack_rising(body: bytes) -> NDArray[np.int64]:
    return np.frombuffer(zlib.decompress(body, -9), "<u4").cumsum(dtype=np.int64)
