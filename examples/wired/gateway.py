"""An illustration of the gateway port: `logger | python gateway.py cluster.toml [ROW]`.

Each line is `sensor,value,time`, and perhaps a temperature. It counts only in the first round after its own
time, so one that is delayed is lost. `oddspan feed` takes late ones: use that for a logger's files or MQTT.
"""

import asyncio
import math
import os
import sys
import threading
import time
from collections.abc import Iterable
from datetime import datetime

from oddspan.gateway import Ask, Port

Latest = dict[str, tuple[float, float, float]]
"""By sensor: a reading's Unix time, its value and its temperature."""


def read(lines: Iterable[str], port: Port, latest: Latest) -> None:
    for line in (each.strip() for each in lines if each.endswith("\n")):
        stated = port.site.settings.readings
        markers = ["", *stated.doubted, *(stated.missing or ())]
        try:
            name, cell, stamp, warmth = f"{line},".split(",")[:4]
            value, celsius = (
                math.nan if x in markers or float(x) in markers else float(x) for x in (cell, warmth)
            )
            taken = datetime.fromisoformat(stamp)
            if not taken.tzinfo or abs(time.time() - taken.timestamp()) > port.site.round_seconds:
                raise ValueError("its time is not the present, or lacks an offset such as Z")
            latest[name] = max(latest.get(name, (0, 0, 0)), (taken.timestamp(), value, celsius))
        except ValueError as error:
            print(f"left out {line!r}, which must be `sensor,value,time`: {error}", file=sys.stderr)


async def serve(port: Port, latest: Latest) -> None:
    async with port:
        async for round in port.rounds():
            oldest_s = time.time() - port.site.round_seconds
            lines = {name: line for name in list(latest) if (line := latest.pop(name))[0] > oldest_s}
            readings, temperatures = ({name: line[cell] for name, line in lines.items()} for cell in (1, 2))
            for name in readings.keys() - port.sensors.keys():
                print(f"left out {name!r}: no such sensor", file=sys.stderr)
            port.tell(port.answer(round, readings, None, temperatures))
            while isinstance(word := await port.hear(round), Ask):
                port.tell(port.answer(round, readings, word, temperatures))


if __name__ == "__main__":
    port, latest = Port(sys.argv[1], *map(int, sys.argv[2:])), Latest()
    threading.Thread(target=read, args=(os.fdopen(0, errors="replace"), port, latest), daemon=True).start()
    asyncio.run(serve(port, latest))
