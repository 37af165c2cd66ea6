"""Bugs for the planned mesh, in the places of those that planted.py puts into grown trees."""

from unittest.mock import patch

from harness.patches import rewritten
from oddspan.mesh.planned.collect import reports
from oddspan.mesh.planned.collect.cells import Parent
from oddspan.mesh.planned.gateway.trees import Aggregators


def stale_plan_merged():
    """An aggregator takes each child's summary for an answer to its own question."""
    return rewritten(reports.combine, "report.question == question.name", "True")


def stale_contributors():
    """A gateway takes a cluster's report to count all of its members."""
    contributors = Aggregators.contributors

    def trusting(aggregators, label):
        return contributors(aggregators, label._replace(missing=frozenset()))

    return patch.object(Aggregators, "contributors", trusting)


def dropped_subtree():
    """An aggregator whose own cluster is not whole lists its children's, and leaves out their summaries."""
    return rewritten(
        reports.combine, "question.queries, parts)", "question.queries, parts * (not label.missing))"
    )


def silence_means_unchanged():
    """A parent fills in a silent child's values from the round before. The counts still add up."""
    collect, held = Parent.collect, {}

    def filling_in(parent, families, cargo, *more):
        outcome = yield from collect(parent, families, cargo, *more)
        cargo.values.update(held.get(parent, {}) | cargo.values)
        held[parent] = dict(cargo.values)
        return outcome

    return patch.object(Parent, "collect", filling_in)
