"""A gateway for wired loggers: `logger | python gateway.py cluster.toml [ROW]`. See docs/gateway-port.md.

Each line of standard input is `sensor,value`. A round takes each sensor's last line since the round before.
An empty value means that the sensor has no reading, and a sensor without a line is unreached.
"""

import asyncio
import csv
import math
import os
import re
import select
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import suppress

from oddspan import UserError
from oddspan.gateway import Ask, Port


def timed_lines() -> Iterator[tuple[float, str]]:
    """Each line, with a time before which it had not come. After a pause, that is long before it is read."""
    rest, emptied_s, chunk = b"", time.monotonic(), None
    while chunk != b"":
        now_s = time.monotonic()
        if select.select([0], [], [], 0.05)[0]:
            chunk = os.read(0, 1 << 20)  # all that a pipe holds
            *lines, rest = re.split(rb"[\r\n]", rest + (chunk or b"\n"))
            yield from ((emptied_s, line.decode("utf-8-sig", "replace")) for line in lines if line.strip())
        emptied_s = now_s


def read_input(port: Port, arrived: dict[str, tuple[float, float]]) -> None:
    for time_s, line in timed_lines():
        try:
            name, value = (cell.strip() for cell in next(csv.reader([line])))
            if name not in port.sensors:
                raise ValueError("no such sensor in sensors.csv")
            arrived[name] = time_s, float(value) if value else math.nan
        except (ValueError, csv.Error) as error:
            print(f"left out {line.strip()!r}, as it is not `sensor,value`: {error}", file=sys.stderr)


async def serve(port: Port) -> None:
    arrived: dict[str, tuple[float, float]] = {}
    threading.Thread(target=read_input, args=(port, arrived), daemon=True).start()
    await asyncio.sleep(port.site.round_seconds)  # so that the first round has its readings too
    async with port:
        async for round in port.rounds():
            # After a pause or a wait for the stations, older lines belong to no round.
            oldest_s = time.monotonic() - 1.25 * port.site.round_seconds
            lines = {name: arrived.pop(name) for name in list(arrived)}
            readings = {name: value for name, (time_s, value) in lines.items() if time_s >= oldest_s}
            port.tell(port.answer(round, readings))
            while isinstance(word := await port.hear(round), Ask):
                port.tell(port.answer(round, readings, word))


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    try:
        with suppress(KeyboardInterrupt):
            asyncio.run(serve(Port(sys.argv[1], *map(int, sys.argv[2:]))))
    except UserError as error:
        sys.exit(str(error))
