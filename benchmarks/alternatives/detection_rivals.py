"""Designs that lost to the detector's, each as a patch over it. The journal has the numbers."""

from contextlib import nullcontext
from dataclasses import replace
from functools import partial
from unittest.mock import patch

from oddspan.detect import outlook, plan, refine
from oddspan.detect.query import MAX_CELLS

_blind = plan.blind


def _plan(**changes):
    return partial(patch.multiple, plan, **changes)


def _survey_only(parts):
    survey = plan.Drafter.survey
    return partial(
        patch.multiple,
        plan.Drafter,
        **dict.fromkeys(["direct", "survey"], lambda self, *_: survey(self, parts, plan.SURVEY_SAFETY)),
    )


RIVALS = {
    "as built": nullcontext,
    "classic": nullcontext,
    "no standing plan": partial(patch.object, plan.Planner, "observe", lambda *_: None),
    "always name at once": partial(patch.object, plan.Drafter, "two_pass", lambda self: []),
    **{f"always count, {parts} buckets to D": _survey_only(parts) for parts in (3, 6, 12)},
    "counts do not saturate": _plan(blind=lambda query: replace(_blind(query), cap=MAX_CELLS)),
    "drift not followed": partial(patch.object, outlook, "TREND_ROUNDS", 10**9),
    "a new plan whenever it is cheaper": _plan(REVIEW_ROUNDS=1, PAYBACK_ROUNDS=10**6),
    "half a deviation less safety": _plan(safety_for=lambda odds: outlook.safety_for(odds) - 0.5),
    "half a deviation more": _plan(safety_for=lambda odds: outlook.safety_for(odds) + 0.5),
    "surveys of 6, 8 or 12 buckets to D": _plan(SURVEY_PARTS=(6, 8, 12)),
    "surveys name no edges": _plan(SURVEY_SAFETY=plan._DESERTED),
    "no regulars": _plan(MOST_REGULARS=0),
    "top-n cut never guessed": partial(patch.object, refine, "_GUESS_SAVING_UC", 10**9),
}
