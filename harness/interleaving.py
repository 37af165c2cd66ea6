"""Plays a race between two threads on one thread, at every line at which it could fall."""

import sys
from itertools import count
from pathlib import Path

import oddspan

_PRODUCT = str(Path(oddspan.__file__).parent)


def interleavings(prepare):
    """`prepare` returns two fresh calls. The second runs whole before the n-th line of the first, for each n.

    Yields what the two have returned. Only the product's lines count.
    """
    for line in count():
        results = _interrupted(*prepare(), line)
        if len(results) < 2:
            assert line, "the first call ran no line of the product"
            return
        yield results


def _interrupted(first, second, line):
    lines, results = count(), []

    def trace(frame, event, _):
        if event == "line" and next(lines) == line:
            results.append(second())
        return trace if frame.f_code.co_filename.startswith(_PRODUCT) else None

    before = sys.gettrace()
    sys.settrace(trace)
    try:
        return first(), *results
    finally:
        sys.settrace(before)
