"""Rivals to oddspan.mesh.outage.is_region. Run them with `python -m benchmarks.outages --rules`."""


def always_repair(survey, parent, gap, heard, known):
    return False


def many_tops(survey, parent, gap, heard, known):
    """Any gap with more than a dozen causes is left alone, wherever they lie."""
    return sum(parent[node] not in gap for node in gap) > 12


RULES = {"always repair": always_repair, "many tops": many_tops}
