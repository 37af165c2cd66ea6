"""Seeded damage to a feed's files and messages. None may end the feed, or cost a later record."""

import gzip
import random
from contextlib import closing
from datetime import UTC, datetime

from harness.feeds import Bench, Logger, append, readings, wired_site

START_S = datetime(2027, 3, 25, 8, tzinfo=UTC).timestamp()
_TIME = "2027-03-25T08:00:00Z"
_JUNK = [
    *(bytes([byte]) for byte in b'\0\n\r",;\t\xff-9e{[}]:.'),
    *(b"", b"\xff\xfe", b"\xef\xbb\xbf", b"\0" * 9, b"9" * 30, b"\\ud800", b"1e999", b"nan", b"[" * 990),
    *(b"1970-01-01T00:00:02Z", b"9999-12-31T23:59:59Z", b"0001-01-01T00:00:00+14:00", "٣\u2028".encode()),
    *(b"time,H1\n", b"TOA5,", b"TOB1,", b"temperature_F", b"unit", b"round"),
]


def _samples(logger):
    names, cells = ",".join(logger.names), ",".join(["601.5"] * 8)
    pairs = ", ".join(f'"{name}": 601.5' for name in logger.names)
    toa5 = f'"TOA5","Pier","CR1000X"\r\nTIMESTAMP,RECORD,{names}\r\nTS,RN{",ue" * 8}\r\n,{",Smp" * 8}\r\n'
    texts = [
        logger.header + logger.lines(range(4)),
        f"Pier 3\ntime,{names},temperature\n" + f"1805961630,{cells},20\n" * 2,
        "time;sensor;value;unit;temp\n" + "25.03.2027 08:00:30;H1;601,5;um/m;20\n" * 3,
        toa5 + f'"{_TIME}",0,{cells}\r\n' * 2,
        f'[{{"time": "{_TIME}", {pairs}}}, {{"ts": 1805961600, "value": 6.5, "sensor": "H1", "temp": 2}}]',
        f'{{"time": "{_TIME}", "values": {{{pairs}}}}}\n{{"date": "2027-03-25", "t": "08:00", "value": 6}}',
        f"H1,601.5,{_TIME},20\nH2,601.5,1805961600000\n",
    ]
    return [*(each.encode() for each in texts), texts[0].encode("utf-16")]


def damage(seed, folder):
    draw, drop, own = random.Random(seed), folder / "drop", folder / "pier.csv"
    drop.mkdir()
    site = wired_site(folder / "site", columns={"per_kelvin": 0})
    logger = Logger(site, START_S)
    with closing(Bench(folder / "feed", site, drop, own, now_s=START_S + 3600)) as bench:
        append(own, logger.header + logger.lines([0]))
        for number in range(20):
            content = bytearray(draw.choice(samples := _samples(logger)))
            for _ in range(draw.randint(1, 4)):
                at = draw.choice([0, *draw.choices(range(len(content) + 1), k=5)])
                content[at : at + draw.choice([0, 1, 20])] = draw.choice(_JUNK + samples[:1])
            bench.hear(("bridge/H1", bytes(content)))
            path, cut = drop / f"{number % 5}.csv", draw.randrange(300)
            path.write_bytes(content[:cut])
            (drop / "9.csv.gz").write_bytes(gzip.compress(content)[: draw.choice([cut, 10**6])])
            bench.run()
            append(path, bytes(content[cut:]))
            append(own, bytes(draw.choice(_JUNK[:-9])) * draw.randint(1, 3) + b"\n")
            if draw.random() < 0.2:
                bench.restart()
        (drop / "0.csv").write_text(logger.header + logger.lines([100]))
        append(own, logger.lines([101]))
        bench.hear(("bridge/H1", logger.header + logger.lines([102])))
        judged = [readings(each) for each in bench.run(60)]
        assert all(logger.values(record) in judged for record in (100, 101, 102)), bench.warning
