"""A pytest plugin that holds up a test's threads at random, as a busy machine does now and then.

    pytest -p harness.hiccups tests/alarms tests/web

A test that fails only under it assumes an order that nothing ensures, or has found a race in the product.
It does not reach into the processes that a test starts.
"""

import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

CHANCE, LONGEST_S = 0.15, 0.3
MOST_S = 3.0
"""What one test's work in the background is held up by in all."""


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item):
    draws, submit, before = random.Random(), ThreadPoolExecutor.submit, sys.gettrace()
    threads, lines, left_s = threading.active_count(), set(), MOST_S

    def pause():
        time.sleep(seconds := LONGEST_S * draws.random() ** 2 * (draws.random() < CHANCE))
        return seconds

    def submit_late(pool, work, /, *arguments, **named):
        def late():
            nonlocal left_s
            left_s -= pause() if left_s > 0 else 0
            result = work(*arguments, **named)
            left_s -= pause() if left_s > 0 else 0
            return result

        return submit(pool, late)

    def trace(frame, event, _):
        if event == "line" and frame.f_lineno not in lines and threading.active_count() > threads:
            lines.add(frame.f_lineno)
            pause()
        return trace if frame.f_code.co_filename == path else None

    path = str(item.path)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(ThreadPoolExecutor, "submit", submit_late)
        sys.settrace(trace)
        try:
            return (yield)
        finally:
            sys.settrace(before)
