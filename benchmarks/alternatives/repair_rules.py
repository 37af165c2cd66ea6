"""Rivals to the rules for late repairs. Run them with `python -m benchmarks.reboots --rules`.

Each is a patch: an object, one of its attributes, and the value that lost.
"""

from oddspan.detect import plan
from oddspan.mesh.budget import Budget
from oddspan.mesh.routing import repair

RULES = {
    "no wide query": (plan, "WIDE_UC", -1),
    "a margin of 3": (plan, "WIDE_MARGIN", 3),
    "wide in every pass": (Budget, "rough", True),
    "no last chance": (Budget, "last_chance", lambda budget: None),
    "limbs avoid hot relays": (repair, "LIMB_OVERLOAD", 1),
}
