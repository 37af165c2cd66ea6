"""Ports that a launcher sets aside, so that clusters on one machine never choose the same ones."""

import socket
import sys
from contextlib import ExitStack, suppress

from oddspan.net.config import Address
from oddspan.net.transport import cannot_listen


class Ports(ExitStack):
    """Keeps each port until it is closed, also while the process that listens there is down."""

    def take(self, address: Address) -> Address:
        try:
            return self._hold(address)
        except OSError as error:
            raise cannot_listen(address, error) from None

    def prefer(self, machine: str, port: int = 0) -> Address:
        """`port` if it is free, or else any."""
        for choice in (port, *[0] * 20):
            with suppress(OSError):
                return self._hold(Address(machine, choice))
        return self.take(Address(machine, 0))

    def _hold(self, address: Address) -> Address:
        family = socket.AF_INET6 if ":" in address.machine else socket.AF_INET
        with ExitStack() as held:
            # Bound but not listening: the kernel gives the port to nobody, yet our process can listen on it.
            stream = held.enter_context(socket.socket(family))
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            stream.bind(address)
            address = Address(address.machine, stream.getsockname()[1])
            # So could anyone who asks for it by number. The same UDP port keeps other launchers off.
            held.enter_context(socket.socket(family, socket.SOCK_DGRAM)).bind(address)
            if sys.platform != "linux":
                stream.close()
            self.push(held.pop_all())
        return address
