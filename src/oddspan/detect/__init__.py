"""Queries, summaries, bounds, plans and verdicts: arithmetic only."""
