"""Baselines and thresholds, worked out from a site's own readings."""
