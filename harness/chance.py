"""A test of the mesh that plays its scenario on several seeds, and bounds how many of them go badly.

Any change of a byte on the air gives every seed other draws, so one seed shows little of what holds mostly.

@rated("seed", range(8), misses=2)
def test_the_promise(tmp_path, seed):
    result = played(..., seed=seed)  # Whatever fails here, on any seed, fails the test.
    with usually():
        assert result.keeps_the_promise

journal/rates-over-seeds.md has the measured rates, and the rule that makes a bound of each.
"""

import functools
import inspect
import tempfile
from pathlib import Path

import pytest

from harness.known import Symptom, symptom

HANG_S = 1800
"""The usual time limit is for one play, and such a test can have forty."""


class Miss(AssertionError):
    """A play has failed in what holds only on most seeds."""


class usually(symptom):
    """Around what a play may fail now and then. It ends that play, so what always holds comes first."""

    failure = Miss


def rated(names, plays, *, misses=0, retrials=(), symptoms=None, further=()):
    """Like `parametrize`, but makes one test of all plays. Only so many may fail a `usually` block.

    Where the plays are unlike cases, one that misses must also not miss on every seed of `retrials`.

    Under `known_issue`, the test has its symptom if any play has it, and fails outright if more than
    `symptoms` have it or miss. If none has it, the `further` plays are searched, so that only a cure passes.
    """
    names = [names] if isinstance(names, str) else names
    plays, further = (
        [dict(zip(names, play if len(names) > 1 else [play], strict=True)) for play in each]
        for each in (plays, further)
    )

    def decorate(test):
        @functools.wraps(test)
        def together(**fixtures):
            failure = functools.partial(_failure, test, fixtures)
            outcomes = list(map(failure, plays))
            failed = list(filter(None, outcomes))
            missed = [play for play, each in zip(plays, outcomes, strict=True) if isinstance(each, Miss)]
            told = "\n".join([f"{len(failed)} of {len(plays)} plays failed:", *map(str, failed)])
            assert len(missed) <= misses, told
            assert symptoms is None or len(failed) <= symptoms, told
            for play in missed if retrials else ():
                assert not all(failure(play | {"seed": seed}) for seed in retrials), f"{play} always misses"
            if len(failed) > len(missed) or ((symptoms or further) and failed):
                raise Symptom(told)
            for found in filter(None, map(failure, further)):
                raise Symptom(str(found))

        signature = inspect.signature(test)
        kept = [each for each in signature.parameters.values() if each.name not in names]
        together.__signature__ = signature.replace(parameters=kept)
        return pytest.mark.timeout(HANG_S)(together)

    return decorate


def _failure(test, fixtures, play):
    if "tmp_path" in fixtures:
        fixtures = fixtures | {"tmp_path": Path(tempfile.mkdtemp(dir=fixtures["tmp_path"]))}
    try:
        test(**fixtures, **play)
    except (Miss, Symptom) as failure:
        return type(failure)(f"{play}: {failure}")  # A new one, as its traceback holds the whole mesh.
    except Exception as error:
        error.add_note(f"in the play with {play}")
        raise
    return None
