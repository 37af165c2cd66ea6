"""A gateway for wired loggers: `logger | python gateway.py cluster.toml [ROW]`. See docs/gateway-port.md.

Each line of standard input is `sensor,value,time`, with the time of the reading in ISO 8601. A line without
a time says that its reading was taken just now. A round takes each sensor's last line since the round before,
and a sensor without one is unreached. An empty value, or a marker such as -7999, is no reading. A sensor that
has a `per_kelvin` needs its temperature in °C as a fourth cell; the time before that may be empty.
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
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from datetime import datetime

from oddspan import UserError
from oddspan.gateway import Ask, Port, steady_s

LOOK_SECONDS = 0.01


def timed_lines(round_seconds: float) -> Iterator[tuple[float, str]]:
    """Each line, with a time before which it had not come.

    After a pause or at the start, lines of any age can wait behind the pipe. So a line is as old as the
    earliest of the last few looks that found nothing, which take a twentieth of a round.
    """
    empty_s = deque([-math.inf], maxlen=math.ceil(round_seconds / 20 / LOOK_SECONDS))
    rest, chunk = b"", None
    while chunk != b"":
        now_s = steady_s()
        if select.select([0], [], [], 0)[0]:
            chunk = os.read(0, 1 << 20)
            *lines, rest = re.split(rb"[\r\n]", rest + chunk)  # A last line without its end may be cut.
            yield from ((empty_s[0], line.decode("utf-8-sig", "replace")) for line in lines if line.strip())
        else:
            empty_s.append(now_s)
            time.sleep(LOOK_SECONDS)


def parse(port: Port, line: str) -> tuple[str, float, float, float | None]:
    """The sensor, its value, its temperature, and the reading's age in seconds if the line has a time."""
    name, cell, *stamp = (cell.strip() for cell in next(csv.reader([line])))
    # A time may have a decimal comma, but then ends with its offset.
    warmth = stamp.pop() if stamp[1:] and not re.fullmatch(r"\d+(Z|[+-][\d:]+)", stamp[-1]) else ""
    stated = port.site.settings.readings
    markers = ["", *stated.doubted, *(stated.missing or ())]
    value, celsius = (math.nan if x in markers or float(x) in markers else float(x) for x in (cell, warmth))
    if stamp in ([], [""]):
        return name, value, celsius, None
    taken = datetime.fromisoformat(",".join(stamp))
    if not taken.tzinfo:
        raise ValueError("the time needs its offset, such as Z or +02:00")
    if (age_s := time.time() - taken.timestamp()) < -port.site.round_seconds:
        raise ValueError("the time lies ahead; set the logger's clock")
    return name, value, celsius, age_s


def read_input(port: Port, arrived: dict[str, tuple[float, float, float]]) -> None:
    for time_s, line in timed_lines(port.site.round_seconds):
        try:
            name, value, celsius, age_s = parse(port, line)
        except (ValueError, csv.Error) as error:
            print(f"left out {line.strip()!r}, as it is not `sensor,value,time`: {error}", file=sys.stderr)
            continue
        taken_s = time_s if age_s is None else steady_s() - age_s
        if taken_s >= arrived.get(name, (-math.inf,))[0]:
            arrived[name] = taken_s, value, celsius


async def serve(port: Port) -> None:
    arrived: dict[str, tuple[float, float, float]] = {}
    threading.Thread(target=read_input, args=(port, arrived), daemon=True).start()
    await asyncio.sleep(port.site.round_seconds)  # so that the first round has its readings too
    async with port:
        async for round in port.rounds():
            # After a pause or a wait for the stations, older lines belong to no round.
            oldest_s = steady_s() - 1.25 * port.site.round_seconds
            lines = {name: arrived.pop(name) for name in list(arrived)}
            readings = {name: value for name, (time_s, value, _) in lines.items() if time_s >= oldest_s}
            temperatures = {name: celsius for name, (_, _, celsius) in lines.items()}
            port.tell(port.answer(round, readings, temperatures=temperatures))
            if old := len(lines) - len(readings):
                why = "their lines are old, or have no time and may have waited"
                print(f"left out {old} of {len(lines)} sensors: {why}", file=sys.stderr)
            if unknown := sorted(readings.keys() - port.sensors.keys()):
                print(f"left out {', '.join(map(repr, unknown))}: no such sensor", file=sys.stderr)
            while isinstance(word := await port.hear(round), Ask):
                port.tell(port.answer(round, readings, word, temperatures))


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    try:
        with suppress(KeyboardInterrupt):
            asyncio.run(serve(Port(sys.argv[1], *map(int, sys.argv[2:]))))
    except UserError as error:
        sys.exit(str(error))
