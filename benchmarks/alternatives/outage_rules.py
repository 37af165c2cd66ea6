"""Rivals to oddspan.mesh.outage.is_region. Run them with `python -m benchmarks.outages --rules`."""

from oddspan.mesh.outage import is_wide


def always_repair(survey, parent, gap, heard, known):
    return False


def many_tops(survey, parent, gap, heard, known):
    """Any gap with more than a dozen causes is left alone, wherever they lie."""
    return is_wide(parent, gap)


RULES = {"always repair": always_repair, "many tops": many_tops}
