"""The mark of a test that shows one of the bugs in docs/known-issues.md."""

import pytest


def known_issue(reason, raises=AssertionError):
    """The test must fail, and by its own assertion. Once it passes, the mark and the page's line go."""
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


def cases(every, mark, *failing):
    """For `parametrize`: every case, with the mark on those that fail."""
    every = list(every)
    assert all(case in every for case in failing)
    return [
        pytest.param(*case if isinstance(case, tuple) else [case], marks=[mark] * (case in failing))
        for case in every
    ]
