"""Exact k-th-nearest-neighbour outliers across a battery-powered sensor mesh."""
