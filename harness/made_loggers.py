"""Unlike loggers, drawn from a seed. Each writes its records in its own form, to a file or a topic."""

import gzip
import json
import os
import shutil
from datetime import UTC, datetime
from zoneinfo import ZoneInfo

ZONE = "Europe/Berlin"
CLOCKS = {
    "utc": lambda at: f"{datetime.fromtimestamp(at, UTC):%FT%TZ}",
    "offset": lambda at: datetime.fromtimestamp(at, ZoneInfo(ZONE)).isoformat(),
    "local": lambda at: f"{datetime.fromtimestamp(at, ZoneInfo(ZONE)):%F %T}",
    "dmy": lambda at: f"{datetime.fromtimestamp(at, ZoneInfo(ZONE)):%d.%m.%Y %T}",
    "mdy": lambda at: f"{datetime.fromtimestamp(at, ZoneInfo(ZONE)):%m/%d/%Y %T}",
    "seconds": int,
    "milliseconds": lambda at: 1000 * int(at),
}
ROTATIONS = "rename", "shift", "numbered", "dated", "truncate", "hole", "gzip", "olddir", "link"


class FileLogger:
    """`place` is "file", "folder" for one growing file in a fed folder, or "drops" for a file each time.

    The "file" of each that `is_a_namesake` is `piers/NAME/strain.csv`, and they are all of one glob.
    """

    def __init__(self, draw, name, sensors, home, place, always_heads, is_a_namesake=False):
        self._draw, self.name, self.sensors, self._place = draw, name, sensors, place
        self._form = draw.choice(["wide", "wide", "long", "long", "toa5"])
        self._clock = CLOCKS["local" if self._form == "toa5" else draw.choice([*CLOCKS])]
        self._separator = "," if self._form == "toa5" else draw.choice(",,;;\t")
        self._mark = "." if self._separator == "," else draw.choice(".,")
        self._encoding = draw.choice(["utf-8", "utf-8", "utf-8-sig", "utf-16"])
        self._end, self._title = draw.choice(["\n", "\r\n"]), draw.random() < 0.2
        self._rotation = draw.choice(
            ROTATIONS if place == "file" else ("rename", "shift", "gzip", "dated", "truncate")
        )
        self._heads = always_heads or place == "drops" or draw.random() < 0.5
        is_a_namesake = is_a_namesake and place == "file"
        self._stem = "strain" if is_a_namesake else name
        self._folder = home / ("piers" * is_a_namesake) / (name if place == "file" else "drop")
        (self._folder / "old").mkdir(parents=True) if place == "file" else self._folder.mkdir(exist_ok=True)
        self._path = self._folder / f"{self._stem}.csv"
        self.source = self._path if place == "file" else self._folder
        if is_a_namesake:
            self.source = home / "piers/**/*.csv*"
        self._files = self._hole = 0
        self.turns, self._is_turned = None, False
        """With these dice, a new file may have a head or none, and a head may turn its columns around."""
        self._unwritten, self._is_new, self.is_seen = b"", True, False
        if self._rotation == "link":
            self._path.symlink_to("old/day-0.csv")

    def __repr__(self):
        return repr({key: each for key, each in vars(self).items() if isinstance(each, str | bool)})

    def declaration(self):
        own = [f"{self._folder}/{self._stem}*", *[f"{self._folder}/old/*"] * (self._place == "file")]
        table = {"paths": own, "separator": self._separator, "decimal_mark": self._mark, "time_zone": ZONE}
        table["date_order"] = "mdy" if self._clock is CLOCKS["mdy"] else "dmy"
        return (
            table
            | {
                "toa5": {"format": "toa5", "ignore": ["RECORD"]},
                "wide": {"spare": ["H*"]},
                "long": {"sensor_column": "sensor", "value_column": "value"},
            }[self._form]
        )

    @property
    def has_record(self):
        return not (self._is_new or self._unwritten)

    def _head(self):
        if self._form == "toa5":
            rows = ["TOA5", self.name, "CR1000X", "4711", "Std.07", "CPU:a.CR1X", "1234", "Strain"], [
                "TIMESTAMP", "RECORD", *self.sensors
            ], ["TS", "RN", *["ue"] * len(self.sensors)], ["", "", *["Smp"] * len(self.sensors)]  # fmt: skip
            return [",".join(f'"{cell}"' for cell in row) for row in rows]
        header = ["time", *(self.sensors if self._form == "wide" else ["sensor", "value"])]
        return [f"Logger {self.name}"] * self._title + [self._separator.join(header)]

    def lines(self, at, values):
        """A value is a number, or a word."""
        stamp, cells = (
            self._clock(at),
            {name: _text(each).replace(".", self._mark) for name, each in values.items()},
        )
        if self._form == "toa5":
            return [",".join([f'"{stamp}"', "7", *map(cells.get, self.sensors)])]
        rows = [[*map(cells.get, self.sensors)]] if self._form == "wide" else cells.items()
        return [self._separator.join([str(stamp), *row]) for row in rows]

    def unfit(self, at, values):
        """Lines that no setting makes readable, and whether they must be held."""
        line = self.lines(at, values)[0]
        return self._draw.choice(
            [
                ([line.replace(str(self._clock(at)), "noon")], True),
                ([line + self._separator + line], True),
                (
                    [f"restarted at this time{self._separator}{self.sensors[0]}"]
                    if self._form == "wide"
                    else [],
                    False,
                ),
                (["# a remark"], False),
            ]
        )

    def deliver(self, lines, bench, whole):
        """Unless it is to be `whole`, the last line may be only partly written."""
        if self._place == "drops":
            if not lines:
                return
            self._files, self._is_new = self._files + 1, True
            self._path = self._folder / f"{self.name}-{self._files:03}.csv"
        heads = self._is_new and (self._heads or not self._files)
        if self._is_new and self.turns and self._form != "toa5":
            heads |= self.turns.random() < 0.5
            self._is_turned ^= heads and self.turns.random() < 0.7
        text = "".join(self._turned(each) + self._end for each in [*self._head() * heads, *lines])
        later = {"utf-8-sig": "utf-8", "utf-16": "utf-16-le"}.get(self._encoding, "utf-8")
        self._unwritten += text.encode(self._encoding if heads else later)
        self._is_new = False
        cut = len(self._unwritten) - (
            0 if whole or self._place != "file" else self._draw.choice([0, 0, 3, 11])
        )
        written, self._unwritten = self._unwritten[: max(cut, 0)], self._unwritten[max(cut, 0) :]
        if written:
            with self._path.open("r+b" if self._path.exists() else "wb") as file:
                file.seek(max(file.seek(0, os.SEEK_END), self._hole))
                file.write(written)
            _touch(self._path, bench)

    def _turned(self, line):
        first, *others = line.split(self._separator)
        return self._separator.join([first, *others[:: -1 if self._is_turned else 1]])

    def rotate(self, bench):
        path, number = self._path, self._files + 1
        if self._place == "drops" or self._unwritten or self._is_new or not path.exists():
            return
        # Until the feed has seen a record under this name, it only warns of such a copy.
        if self._rotation in ("numbered", *("olddir", "link") * bool(self.source)) and not self.is_seen:
            return
        self._files, self._is_new = number, True
        copy = path.with_name(
            {"numbered": f"{self._stem}-{number}.csv", "dated": f"{self._stem}-2027-03-{number:02}.csv"}.get(
                self._rotation, f"{path.name}.{1 if self._rotation == 'shift' else number}"
            )
        )
        if self._rotation == "shift":
            for older in range(number - 1, 0, -1):
                path.with_name(f"{path.name}.{older}").rename(path.with_name(f"{path.name}.{older + 1}"))
        if self._rotation == "link":
            path.unlink()
            path.symlink_to(f"old/day-{number}.csv")
        elif self._rotation in ("truncate", "hole", "dated"):
            self._hole = path.stat().st_size * (self._rotation == "hole")
            shutil.copy2(path, copy)
            os.truncate(path, 0)
            _touch(path, bench)
        elif self._rotation == "gzip":
            (packed := copy.with_name(f"{copy.name}.gz")).write_bytes(gzip.compress(path.read_bytes()))
            shutil.copystat(path, packed)
            path.unlink()
        else:
            path.rename(self._folder / "old" / copy.name if self._rotation == "olddir" else copy)


class TopicLogger:
    """Its messages wait in `queue`, as at a broker."""

    source = None
    has_record = True

    def __init__(self, draw, name, sensors, queue):
        self._draw, self.name, self.sensors, self._queue = draw, name, sensors, queue
        self._form = draw.choice(["single", "wide", "array", "lines", "bare", "quoted", "table"])
        self._clock = CLOCKS[draw.choice([*CLOCKS])]
        self._topic = draw.choice([f"bridge/{name}", "bridge/all"])

    def __repr__(self):
        return f"{self.name} {self._form} {self._clock(1.8e9)} {self._topic}"

    def lines(self, at, values):
        stamp = self._clock(at)
        if self._form == "wide":
            cells = "".join(
                f', "{name}": {"nan" if each == "ERR" else each}' for name, each in values.items()
            )
            return [f'{{"time": {json.dumps(stamp)}{cells}}}']
        if self._form in ("bare", "table"):
            return [f"{name},{_text(each)},{stamp}" for name, each in values.items()]
        quoted = (
            (lambda each: _text(each).replace(".", ",")) if self._form == "quoted" else (lambda each: each)
        )
        return [
            json.dumps({"sensor": name, "value": quoted(each), "time": stamp})
            for name, each in values.items()
        ]

    def unfit(self, at, values):
        if self._form in ("bare", "table"):
            return [f"{self.sensors[0]},600,noon"], True
        nested = {"time": self._clock(at), self.sensors[0]: {"strain": 600}}
        return [
            json.dumps(self._draw.choice([{"sensor": self.sensors[0], "value": 600}, nested, [[1]]]))
        ], True

    def deliver(self, lines, bench, whole):
        texts = {
            "array": [f"[{','.join(lines)}]"],
            "lines": ["\n".join(lines)],
            "table": ["\n".join(["sensor,value,time", *lines])],
        }.get(self._form, lines)
        self._queue += [(self._topic, text) for text in texts if lines]

    def rotate(self, bench):
        pass


def _text(value):
    return value if isinstance(value, str) else f"{value:.3f}"


def _touch(path, bench):
    """A file's times go by the bench's clock."""
    os.utime(path, (bench.now_s, bench.now_s))
