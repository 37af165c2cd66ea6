"""The bit codes at the edges of a machine word, where their compiled form could differ from the source."""

import contextlib

import numpy as np
import pytest

from oddspan.detect.bits import Reader, Writer
from oddspan.errors import DecodeError

WILD = [0, 3, 2**40, 1, 2, 0, 5, 4]
CODES = [
    ("fixed", (2**64 - 3, 64), (64,), "fffffffffffffffe80"),
    ("fixed", (2**70 + 5, 75), (75,), "84000000000000000050"),
    ("number", (2**64 - 2, 0), (0,), "8000000000000000ffffffffffffffff"),
    ("number", (2**32, 31), (31,), "b000000000"),
    ("signed", (-(2**62), 10), (10,), "800000000000020000000000000ffc"),
    ("blob", (b"\x00\xff\x01",), (), "cc03fc04"),
    ("rice", (WILD,), (8,), "d98000400000000400000000035190"),
    ("numbers", (WILD,), (8,), "d940000000004000000000b49d80"),
    ("rising", ([-7, 0, 1, 2**33], 2), (2,), "96239a00004000000ffffffff0"),
    ("runs", ([4, 5, 6, 9, 2**32, 2**32 + 1], 7), (7, 6), "a263a11c0000000affffffea"),
]
"""What is written, what the reader is told, and the bytes that 0.3.0 made of it after one flag."""


@pytest.mark.parametrize(("code", "written", "told", "recorded"), CODES)
def test_each_code_keeps_its_bytes_and_reads_back(code, written, told, recorded):
    out = Writer()
    out.flag(True)
    getattr(out, code)(*written)
    assert out.to_bytes().hex() == recorded
    source = Reader(out.to_bytes())
    assert (source.flag(), getattr(source, code)(*told)) == (True, written[0])
    cut = Reader(out.to_bytes()[:-1])
    with pytest.raises(DecodeError):
        cut.flag(), getattr(cut, code)(*told)


@pytest.mark.parametrize("value", [-1, 2**64 - 1, 2**64])
def test_a_number_that_could_not_be_read_is_not_written(value):
    with pytest.raises(OverflowError):
        Writer().number(value)


def test_any_bytes_and_counts_give_numbers_or_a_decode_error():
    rng, read = np.random.default_rng(0), 0
    for _ in range(2000):
        data = bytes(rng.integers(0, 256, 40, np.uint8) * (rng.random(40) < rng.random()))
        source = Reader(data)
        with contextlib.suppress(DecodeError):
            code = rng.choice(["fixed", "number", "rice", "numbers"])
            assert np.min(getattr(source, code)(source.number()), initial=0) == 0
            source.blob(), source.rising(), source.runs(0, 1000)
            read += 1
    assert read
