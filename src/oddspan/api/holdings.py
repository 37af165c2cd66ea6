"""What a station holds of one mesh, and the messages with which it borrows that from the others."""

from msgspec import Struct

from oddspan.protocol.wire import Deposit


class Holding(Struct, frozen=True, array_like=True):
    deposit: Deposit | None = None
    answered: int = -1
    """The last round in which the mesh's own gateway is known to have answered."""
    current: bool = False
    """The last Answer of the deposit's gateway has called it the latest."""

    @property
    def age(self) -> tuple[int, int]:
        """A later deposit's is greater."""
        return (self.deposit.since, self.deposit.round) if self.deposit else (-1, -1)


class Borrowing(Struct, frozen=True, array_like=True, tag="borrowing"):
    id: int
    ages: dict[int, tuple[int, int]]
    """By mesh, of what the station has already."""


class Lending(Struct, frozen=True, array_like=True, tag="lending"):
    id: int
    holdings: dict[int, Holding]
    """Without the deposits that are no later than the borrower's."""
