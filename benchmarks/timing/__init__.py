"""Where a round's time goes: in one mesh, in a cluster, and in single requests."""
