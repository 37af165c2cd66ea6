"""Whom a process talks to: a peer of its cluster, whose key is not revoked, and whose release it understands.

Releases work together if their protocol versions differ by at most one. So a version may add a field that has
a default, but must not rely on it. A new kind of message or note, or a new form of a query, a summary or a
saved round, is read from one version on, and written only from the next. tests/net/test_wire.py holds the
recorded messages, and fails if the wire changes while the version does not.
"""

import asyncio
import logging
from pathlib import Path
from typing import Final

from oddspan.errors import UserError
from oddspan.net.config import FEED, Cluster, role_of
from oddspan.net.keys import revoked_keys

log = logging.getLogger(__name__)

PROTOCOL_VERSION: Final = 4
REVOKED_S: Final = {"station": 1.0, "host": 60.0, "gateway": 60.0}
"""How often a process reads its list of revoked keys."""
TAKEN: Final = b"taken"
"""In place of a greeting: another program runs under the dialler's name."""
_MAGIC: Final = b"oddspan:"


class Admission:
    def __init__(self, cluster: Cluster, name: str, site: object) -> None:
        self.cluster, self._name, self._site = cluster, name, site
        self._folder = Path(cluster.keys, name)
        self.revoked = self._read_revoked()
        self._firmware = b""
        if role_of(name) == "host":
            from importlib.metadata import version

            self._firmware = version("oddspan").encode()

    def objection(self, peer: str, serial: int) -> str | None:
        """Against the holder of a certificate from the cluster's authority."""
        if serial in self.revoked:
            return "has a key that is revoked"
        if role_of(self._name) != "station" and peer in self.cluster.copy_names:
            return "is a copy by the cluster file"  # Or it would count on reports that no longer come.
        # A gateway's key is leave enough, so one can be added while the stations run.
        is_gateway = peer != FEED and role_of(peer) == self.cluster.peer_role == "gateway"
        is_known = peer in self.cluster.members or is_gateway
        return None if is_known and peer != self._name else f"is no peer of {self._name} in the cluster file"

    def greeting(self, peer: str) -> bytes:
        """Hosts pass radio frames to each other, so two of them need the same firmware."""
        firmware = self._firmware if role_of(peer) == "host" else b""
        return _MAGIC + PROTOCOL_VERSION.to_bytes(2) + self.cluster.agreement(self._site) + firmware

    def disagreement(self, peer: str, greeting: bytes) -> str | None:
        own, head = self.greeting(peer), len(_MAGIC) + 2
        if not greeting.startswith(_MAGIC):
            return "runs oddspan 0.3.0 or earlier: upgrade it"
        if abs((version := int.from_bytes(greeting[len(_MAGIC) : head])) - PROTOCOL_VERSION) > 1:
            return f"has protocol {version}, not {PROTOCOL_VERSION}: upgrade one release at a time"
        if not greeting[head:].startswith(self.cluster.agreement(self._site)):
            return "has another length of round, or another cluster file"
        return None if greeting[head:] == own[head:] else "simulates the firmware of another release"

    def _read_revoked(self) -> set[int]:
        return revoked_keys(self._folder) | revoked_keys(self._folder.parent)

    async def await_revocation(self) -> None:
        """Returns once the list has a new key. It forgets none until the process is restarted."""
        complaint = None
        while True:
            await asyncio.sleep(REVOKED_S[role_of(self._name)])
            try:
                new = await asyncio.to_thread(self._read_revoked) - self.revoked
            except UserError as error:
                if complaint != (complaint := str(error)):
                    log.error("%s; the keys that were revoked before stay so", error)
                continue
            if new:
                self.revoked |= new
                return log.warning("revoked keys: %s more, %s in all", len(new), len(self.revoked))
