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

from harness.known import Symptom, symptom


class Miss(AssertionError):
    """A play has failed in what holds only on most seeds."""


class usually(symptom):
    """Around what a play may fail now and then. It ends that play, so what always holds comes first."""

    failure = Miss


def rated(names, plays, *, misses=0, symptoms=None, further=()):
    """Like `parametrize`, but makes one test of all plays. Only so many may fail a `usually` block.

    Under `known_issue`, the test has its symptom if any play has it, and fails outright if more than
    `symptoms` have it or miss. If none has it, the `further` plays are searched, so that only a cure passes.
    """
    names, plays = [names] if isinstance(names, str) else names, list(plays)

    def decorate(test):
        @functools.wraps(test)
        def together(**fixtures):
            def failures(chosen, label):
                for place, play in enumerate(chosen):
                    own = dict(zip(names, play if len(names) > 1 else [play], strict=True))
                    if failure := _failure(test, fixtures, own, f"{label}{place}"):
                        yield failure

            failed = list(failures(plays, "play"))
            missed = [each for each in failed if isinstance(each, Miss)]
            assert len(missed) <= misses, _listed(missed, plays)
            assert symptoms is None or len(failed) <= symptoms, _listed(failed, plays)
            if len(failed) > len(missed) or ((symptoms or further) and failed):
                raise Symptom(_listed(failed, plays))
            for failure in failures(further, "further"):
                raise Symptom(str(failure))

        signature = inspect.signature(test)
        kept = [each for each in signature.parameters.values() if each.name not in names]
        together.__signature__ = signature.replace(parameters=kept)
        return together

    return decorate


def _failure(test, fixtures, own, folder):
    if "tmp_path" in fixtures:
        fixtures = fixtures | {"tmp_path": fixtures["tmp_path"] / folder}
        fixtures["tmp_path"].mkdir()
    try:
        test(**fixtures, **own)
    except (Miss, Symptom) as failure:
        return type(failure)(f"{own}: {failure}")  # A new one, as its traceback holds the whole mesh.
    except Exception as error:
        error.add_note(f"in the play with {own}")
        raise
    return None


def _listed(failures, plays):
    return "\n".join([f"{len(failures)} of {len(plays)} plays failed:", *map(str, failures)])
