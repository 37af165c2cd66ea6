"""The simulated medium, its meters and its faults."""
