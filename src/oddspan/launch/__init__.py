"""A whole cluster on one machine: `run` and `up`."""
