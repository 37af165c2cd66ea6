"""The messages that a gateway's program imports from here, as docs/gateway-port.md tells it to."""

from oddspan.protocol.wire import Answer, Ask, Custody, Deposit, Fetched, Finish, Mandate, Wants, roll_of

__all__ = ["Answer", "Ask", "Custody", "Deposit", "Fetched", "Finish", "Mandate", "Wants", "roll_of"]
