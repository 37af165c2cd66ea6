"""A receiver for the webhook that sometimes refuses, hangs up or dawdles, and writes down every request."""

import asyncio
import json
import random
import re
from contextlib import asynccontextmanager, closing, suppress

HABITS = {"accepts": 0.965, "refuses": 0.01, "hangs up": 0.01, "dawdles": 0.015}
DAWDLE_S = 2.0
"""Long enough to build a backlog, so that leaders are also lost with deliveries that they have not noted."""


class Receiver:
    def __init__(self, log):
        self.log, self.dice, self.comments = log, random.Random(0), set()

    @asynccontextmanager
    async def listening(self, address):
        machine, _, port = address.rpartition(":")
        with closing(await asyncio.start_server(self.take, machine, int(port))):
            yield self

    async def take(self, reader, writer):
        with closing(writer), suppress(asyncio.IncompleteReadError, ConnectionError, asyncio.CancelledError):
            head = await reader.readuntil(b"\r\n\r\n")
            body = json.loads(
                await reader.readexactly(int(re.search(rb"(?i)content-length: *(\d+)", head)[1]))
            )
            (habit,) = self.dice.choices(list(HABITS), HABITS.values())
            accepted = habit in ("accepts", "dawdles")
            self.log("delivery", accepted=accepted, body=body)
            if accepted:
                self.comments.update(each["action"]["comment"] for each in body["changes"] if each["action"])
            if habit == "dawdles":
                await asyncio.sleep(DAWDLE_S)
            if habit != "hangs up":
                status = b"200 OK" if accepted else b"500 Refused"
                writer.write(b"HTTP/1.1 %s\r\nContent-Length: 0\r\nConnection: close\r\n\r\n" % status)
                await writer.drain()
