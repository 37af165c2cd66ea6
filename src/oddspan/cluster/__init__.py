"""Sockets, clocks and processes around the state machines."""
