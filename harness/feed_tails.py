"""A seeded backlog with rotations, further headers and remarks. The order of reading must change nothing.

It is played twice: in small slices, once with its end first and once in its order. Both logs must have the
same readings in each round, and the same overload, and both spools must hold as many lines.
"""

import os
import random
import re
from contextlib import closing, nullcontext
from datetime import UTC, datetime
from unittest.mock import patch

from harness.feeds import Bench, append, wired_site
from harness.slices import small_slices
from oddspan.feed import tails
from oddspan.log.decision import PEAKS
from oddspan.log.values import values_of

START_S, RECORDS, OVERLOAD = 1_805_961_600, 300, 900
REMARKS = "logger restarted", "time set", "restarted at this time,H1", "# 12 V", "", "H1,H2"


class _Logger:
    def __init__(self, seed, path):
        self._draw, self._path = (draw := random.Random(seed)), path
        self.is_toa5, self.is_declared = draw.random() < 0.3, draw.random() < 0.6
        self.step_s = draw.choice([30, 30, 7, 3])
        self._rate, self._names, self._copies = draw.choice([0.005, 0.02, 0.1]), ["H1", "H2", "H3", "H4"], 0

    def _head(self):
        self._draw.shuffle(self._names)
        if not self.is_toa5:
            return f"time,{','.join(self._names)}\n"
        title = '"TOA5","Pier","CR1000X","4711"'
        return f"{title}\nTIMESTAMP,{','.join(self._names)}\nTS{',ue' * 4}\n{',Smp' * 4}\n"

    def _line(self, record):
        values = {name: 100 * int(name[1]) + record % 97 for name in self._names}
        values["H1"] = OVERLOAD if record == RECORDS - 1 else values["H1"]
        at = datetime.fromtimestamp(START_S + record * self.step_s, UTC)
        return f"{at:%FT%TZ},{','.join(map(str, values.values()))}\n"

    def write(self, record):
        draw, text = self._draw, "" if record else self._head()
        if record and draw.random() < self._rate:
            kind = draw.randrange(5)
            if kind < 2:
                self._copies += 1
                self._path.rename(f"{self._path}.{self._copies}")
            text = [self._head, str, self._head, lambda: f"{draw.choice(REMARKS)}\n"][kind % 4]()
            text = self._line(record)[:15] + text if kind == 4 else text
        append(self._path, text + self._line(record))
        os.utime(self._path, (START_S + record * self.step_s,) * 2)


def _played(seed, folder, has_tails):
    (folder / "logger").mkdir(parents=True)  # A feed would follow its content into a folder right beside.
    logger = _Logger(seed, path := folder / "logger" / "pier.csv")
    source = f'[sources.pier]\npaths = "{path}*"\nformat = "{"toa5" if logger.is_toa5 else "csv"}"'
    site = wired_site(folder / "site", 4, more=f"high_high = 800\n{source * logger.is_declared}")
    sources = [] if logger.is_declared else [f"{path}*"]
    bench = Bench(folder / "feed", site, *sources, now_s=START_S)
    with (
        closing(bench),
        small_slices(seed),
        nullcontext() if has_tails else patch.object(tails, "LONG_BYTES", 10**9),
    ):
        logger.write(0)
        bench.run(20)
        bench.save()
        for record in range(1, RECORDS):
            logger.write(record)
        bench.now_s = START_S + RECORDS * logger.step_s
        bench.restart()
        while bench.step():
            bench.save()
        for _ in range(3):
            bench.run(70)
            bench.save()
        saved = {
            (verdict.time_ms, sensor, each.value)
            for verdict, _ in bench.saved
            for sensor, each in values_of(verdict).items()
            if verdict.reason != PEAKS or each.value == OVERLOAD
        }
        return saved, re.findall(r"site is revised: (\d+)", bench.warning)


def play_tails(seed, folder):
    (saved, held), (wanted, held_in_order) = (_played(seed, folder / str(x), x) for x in (True, False))
    assert saved == wanted, f"further: {sorted(saved - wanted)[:4]}; lacking: {sorted(wanted - saved)[:4]}"
    assert held == held_in_order, f"{held} lines are held, but {held_in_order} in their order"
