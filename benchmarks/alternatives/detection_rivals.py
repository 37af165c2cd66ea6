"""Designs that lost to the detector's, each as a patch over it. journal/detection.md has the numbers."""

from contextlib import nullcontext
from dataclasses import replace
from functools import partial
from unittest.mock import patch

from oddspan.detect import plan, refine
from oddspan.detect.query import MAX_CELLS

_blind = plan.blind


def _plan(**changes):
    return partial(patch.multiple, plan, **changes)


def _survey_only(parts):
    return _plan(SURVEY_PARTS=(parts,), direct=lambda history, sharp=False: plan.surveys(history)[0])


def _margins(factor):
    names = "NAME_MARGIN", "VALUE_MARGIN", "PAD"
    return _plan(**{name: getattr(plan, name) * factor for name in names})


RIVALS = {
    "as built": nullcontext,
    "classic": nullcontext,
    "no standing plan": partial(patch.object, plan.Planner, "observe", lambda *_: None),
    "always name at once": partial(patch.object, plan._Track, "two_pass", lambda self: []),
    **{f"always count, {parts} buckets to D": _survey_only(parts) for parts in (2, 4, 12, 24)},
    "counts do not saturate": _plan(blind=lambda query: replace(_blind(query), cap=MAX_CELLS)),
    "drift not followed": _plan(forecasts=lambda history: [scene.sample for scene in history]),
    "a new plan whenever it is cheaper": _plan(REVIEW_ROUNDS=1, PAYBACK_ROUNDS=10**6),
    "half the margins": _margins(0.5),
    "twice the margins": _margins(2),
    "top-n cut never guessed": partial(patch.object, refine, "_GUESS_SAVING_UC", 10**9),
}
