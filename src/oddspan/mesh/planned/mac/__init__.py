"""Slots, frequencies and frames: getting a message to a neighbour."""
