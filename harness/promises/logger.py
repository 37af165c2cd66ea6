"""A real gateway for `storms.py`. No two takings have the same readings, and it writes down each.

A taking's *mark* is a random number. Two sensors read it as it is, so a verdict shows what it judged.
"""

import argparse
import asyncio
import json
import random
import time

from oddspan.gateway import Ask, Port

GAUGES = 100
CRACK_S = 5.0
"""One gauge after another is far out for this long, so an outage hides the whole of some damage."""


def sensors(row):
    """Each one's channel, by name."""
    return {f"M{row}-{n}": "mark" for n in range(2)} | {f"S{row}-{n}": "strain" for n in range(GAUGES)}


def cracked(taking):
    return f"S{taking['row']}-{int(taking['t'] / CRACK_S) % GAUGES}"


def readings(taking):
    row, mark = taking["row"], taking["mark"]
    dice = random.Random(mark)
    values = {f"S{row}-{n}": round(dice.gauss(600, 3), 1) for n in range(GAUGES)}
    values[cracked(taking)] += 1000 * (row + 1)
    return values | {f"M{row}-0": mark, f"M{row}-1": mark + 1}


async def serve(cluster, row, lead_s, out):
    async with Port(cluster, row) as port:
        async for tick in port.rounds():
            # The wall clock may be faked, and the port of 0.3.0 has no `clock`.
            name = {"clock": getattr(port, "clock", 0), "tick": tick}
            taking = name | {"row": row, "t": time.monotonic() + lead_s, "mark": random.randrange(10**9)}
            print(json.dumps(taking), file=out, flush=True)
            values = readings(taking)
            port.tell(port.answer(tick, values))
            while isinstance(word := await port.hear(tick), Ask):
                port.tell(port.answer(tick, values, word))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", required=True)
    parser.add_argument("--row", type=int, required=True)
    parser.add_argument("--lead", type=float, required=True, help="of the true time over the monotonic clock")
    parser.add_argument("--out", required=True)
    options = parser.parse_args()
    with open(options.out, "a") as out:
        asyncio.run(serve(options.cluster, options.row, options.lead, out))


if __name__ == "__main__":
    main()
