"""A marked test is excused for its own symptom, and for nothing else."""

import pytest

from harness.known import Symptom, known_issue, symptom
from harness.log.stations import BrokenPromise


def check_a_wrong_verdict():
    assert [] == ["an outlier"]


def break_promise(complaint):
    raise BrokenPromise(complaint)


def test_the_mark_expects_a_symptom_and_must_fail():
    assert known_issue("a cause").kwargs == {"strict": True, "raises": Symptom, "reason": "a cause"}


def test_the_blocks_own_assertion_is_the_symptom():
    with pytest.raises(Symptom, match="too few"), symptom():
        assert len("ab") > 2, "too few"


@pytest.mark.parametrize("fail", [check_a_wrong_verdict, lambda: break_promise("wrong"), lambda: 1 / 0])
def test_a_failure_in_what_the_block_calls_is_not_the_symptom(fail):
    with pytest.raises((AssertionError, ZeroDivisionError)) as caught, symptom():
        assert fail()
    assert caught.type is not Symptom


@pytest.mark.parametrize(("complaint", "kind"), [("it is late", Symptom), ("it is wrong", BrokenPromise)])
def test_a_named_symptom_goes_by_its_message(complaint, kind):
    with pytest.raises(kind), symptom(BrokenPromise, "late"):
        break_promise(complaint)
