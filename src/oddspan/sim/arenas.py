"""Keeping each sensor's objects together in memory, so that the processor can fetch them in one go.

Thousands of sensors take turns, and each turn would wait for some fifty scattered objects, one after another.
So what a sensor's firmware allocates comes from an *arena* of its own. That changes no result.

Python cannot place objects, so these methods do nothing. arenas.pyx is compiled in this file's place.
"""


class Arenas:
    """One for each sensor, by its row. Any other row has none."""

    def __init__(self, sensors: int) -> None:
        pass

    def fetch(self, row: int, following: int) -> None:
        """This row's turn begins, and the following one's is next."""

    def enter(self, row: int) -> None:
        """New objects are this row's, as far as it has room, until `leave`."""

    def leave(self) -> None:
        pass
