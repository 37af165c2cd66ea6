"""The mark of a test that shows one of the README's known issues.

@known_issue("the cause")
def test_the_promise():
    result = played(...)  # Whatever fails here fails the test.
    with symptom():
        assert result.keeps_the_promise
"""

import re
from contextlib import AbstractContextManager

import pytest


class Symptom(AssertionError):
    """The one failure that a test's mark expects."""


class symptom(AbstractContextManager):
    """Around the statement that a known issue fails, which should be the test's last.

    Without arguments, only an `assert` in the block itself counts, and none in what the block calls, such as
    the check of a verdict. Any other symptom is named by its exception and a pattern for its message.
    """

    failure = Symptom

    def __init__(self, raises=None, match=None):
        assert (raises is None) == (match is None)
        self._raises, self._match = raises, match

    def __exit__(self, kind, error, traceback):
        if self._raises is None:
            expected = kind is AssertionError and traceback.tb_next is None
        else:
            expected = isinstance(error, self._raises) and re.search(self._match, str(error))
        if expected:
            raise self.failure(str(error)) from error


def known_issue(reason):
    """The test must fail, and by its `symptom`. Once it passes, the mark and the README's line go."""
    return pytest.mark.xfail(strict=True, raises=Symptom, reason=reason)


def cases(every, mark, *failing):
    """For `parametrize`: every case, with the mark on those that fail."""
    every = list(every)
    assert all(case in every for case in failing)
    return [
        pytest.param(*case if isinstance(case, tuple) else [case], marks=[mark] * (case in failing))
        for case in every
    ]
