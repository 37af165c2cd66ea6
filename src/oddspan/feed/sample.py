"""What `oddspan add-source` makes of a sample. It is read by the feed's own reader, in a scratch spool."""

import time
from contextlib import closing
from itertools import chain
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, Final, NamedTuple

from msgspec import msgpack, structs

from oddspan.errors import UserError
from oddspan.feed.cells import RoundRecords
from oddspan.feed.claims import SourceClaim
from oddspan.feed.habits import Habits
from oddspan.feed.heads import OPENING_LINES
from oddspan.feed.held import Held, Stage, by_cause
from oddspan.feed.messages import documents, flattened, is_json, records_in
from oddspan.feed.notices import Notices
from oddspan.feed.pieces import PieceReader
from oddspan.feed.presets import PRESETS, Record
from oddspan.feed.propose import Proposer, may_be_a_value, may_report_trouble
from oddspan.feed.queues import new_portions
from oddspan.feed.revision_intervals import RevisionIntervals
from oddspan.feed.rosters import LiveRoster
from oddspan.feed.sources import FeedOptions, Wiring, layer_of
from oddspan.feed.spool import MESSAGE, FeedSpool, Piece
from oddspan.feed.text import lines_of
from oddspan.readings.columns import role, temperature_unit
from oddspan.readings.text import as_text
from oddspan.readings.times import SECOND_US
from oddspan.settings.schema import JSON_FORMATS, Declaration
from oddspan.site.history import History
from oddspan.site.model import Site

SAMPLE_CHARS: Final = 1 << 20


class SampleReading(NamedTuple):
    records: list[tuple[int, int, str, float]]
    """Each one's time, layer, sensor and value."""
    causes: list[str]
    """Of what is held, and of warnings."""
    habits: dict[str, str]
    """The settings that an undeclared sample's cells have shown."""
    spare: list[str]


class SourceSample:
    """It is a message if it has a `topic`. `given` has the settings that the user has stated."""

    def __init__(self, site: Site, path: Path, topic: str | None, given: Declaration) -> None:
        self._site, self._origin, self._is_a_message = site, topic or path.name, bool(topic)
        self._given, self._layer = given, layer_of(given)
        self._proposer = Proposer(LiveRoster([site]), self._layer, given=given.stated)
        with as_text(path.open("rb"), self._proposer.usual.encoding, "replace") as file:
            self._text = "".join(file.readlines(SAMPLE_CHARS)).rstrip("\r\n") + "\n"

    def proposal(self) -> dict[str, Any]:
        """The table of a declaration, with all that is given. Raises UserError."""
        declared = self._of_json() if is_json(self._text) else self._of_a_table()
        own = {key: each for key, each in structs.asdict(self._given).items() if key in self._given.table}
        ignore = [*{*(self._given.stated.ignore or ()), *(declared.stated.ignore or ())}]
        own["stated"] = structs.replace(declared.stated, ignore=sorted(ignore) or None)
        found = self.read(declared := structs.replace(declared, **own))
        # Only the sample's own unknown columns are spare. A further one may say that values are bad.
        only = {key: each for key, each in declared.only.items() if not may_report_trouble(key)}
        shown = found.habits | structs.replace(declared, spare=tuple(found.spare), only=only).table
        shown |= {key: each for key, each in self._given.table.items() if key != "ignore"}
        return {key: shown[key] for key in (*declared.table, *shown) if key in shown}

    def _of_a_table(self) -> Declaration:
        lines = lines_of(self._text)[:OPENING_LINES]
        form = self._proposer.table(lines, True, self._is_a_message)
        stated = form.declared.stated
        if form.header and (stated.headings or int in map(type, stated.time_column or ())):
            stated = structs.replace(stated, header_row=[*map(str.strip, lines)].index(form.header) + 1)
        return structs.replace(form.declared, stated=stated)

    def _of_json(self) -> Declaration:
        """The proposer knows flat records, so each nested key that has a role gets that role's name."""
        messages = documents(self._text)
        given, form = self._given, _envelope(messages[0])
        if given.records or given.format in JSON_FORMATS:
            form = Declaration(
                format=given.format if given.format in JSON_FORMATS else "json", records=given.records
            )
        records = [record for each in messages for record in records_in(each, form)]
        if not (sound := [each for each in records if isinstance(each, Record) and not each.fault]):
            first = records[0] if records else Record({}, fault="it has no record")
            raise first if isinstance(first, UserError) else UserError(first.fault)
        cells = {key: cell for each in sound[::-1] for key, cell in flattened(each.fields).items()}
        own = PRESETS[form.format].filled(form) if form.format in PRESETS else form
        keys = self._roles(cells, own)
        names = {key: name for name, key in keys.items()}
        envelope = PRESETS[form.format].envelope if form.format in PRESETS else ()
        flat = {names.get(x, x): cell for x, cell in cells.items() if x in names or x not in envelope}
        flat |= {"time": ""} if given.stated.time_column else {}
        found = self._proposer.keys(
            flat if "value" in keys else {x: flat[x] for x in flat if x != "sensor"}
        ).declared
        columns = {
            f"{x}_column": keys.get(x) for x in ("sensor", "value", "unit", "temperature") if x in keys
        }
        columns = {key: None if each == getattr(own, key) else each for key, each in columns.items()}
        clock = (
            None if form.format in PRESETS else [keys.get(str(x), x) for x in found.stated.time_column or ()]
        )
        stated = structs.replace(found.stated, time_column=clock)
        return structs.replace(found, format=form.format, records=form.records, stated=stated, **columns)

    def _roles(self, cells: dict[str, Any], own: Declaration) -> dict[str, str]:
        """By role, the first key that fits it."""
        ends, channels = {x: x.rpartition(".")[2] for x in cells}, [each.name for each in self._site.channels]
        given = self._given
        is_a_sensor = {x: self._proposer.sensor(x) is not None for x in cells}
        fitting = {
            "time": [
                *(given.stated.time_column or ()),
                *(own.stated.time_column or ()),
                *(x for x in cells if role(ends[x]) == "time"),
            ],
            "sensor": [
                given.sensor_column,
                own.sensor_column,
                *(
                    x
                    for x, cell in cells.items()
                    if isinstance(cell, str) and self._proposer.sensor(cell) is not None
                ),
                *(x for x in cells if role(ends[x]) in ("sensor", "id", "device")),
            ],
            "value": [
                given.value_column,
                own.value_column,
                *(x for x in cells if role(ends[x]) in ("value", "v") or ends[x] in channels),
            ],
            "unit": [given.unit_column, own.unit_column],
            "temperature": [x for x in cells if "." in x and temperature_unit(ends[x]) is not None],
        }
        found = {
            name: [str(x) for x in keys if x in cells and not is_a_sensor[str(x)]]
            for name, keys in fitting.items()
        }
        # A record that names a sensor and has only one figure has its value, whatever the codec calls that.
        named = [cells[x] for x in found["sensor"][:1] if isinstance(cells[x], str)]
        figures = [x for x in cells if x not in chain(*found.values()) and may_be_a_value(ends[x], cells[x])]
        if named and self._proposer.sensor(named[0]) is not None and len(figures) == 1:
            found["value"] += [x for x in figures if not is_a_sensor[x]]
        return {name: keys[0] for name, keys in found.items() if keys}

    def read(self, declared: Declaration) -> SampleReading:
        """One that has no name is read as a proposal is."""
        with TemporaryDirectory() as folder, closing(FeedSpool(Path(folder))) as spool:
            notices, now_s = Notices(), time.time()
            (cells := RoundRecords(spool, notices, now_s)).revise(self._site)
            intervals = RevisionIntervals(spool, History.begin(self._site), cells, now_s)
            held = Held(spool, notices)
            wiring = Wiring(FeedOptions(()), [declared], self._site.folder)
            reader = PieceReader(intervals, wiring, notices, held, lambda: True)
            stream, body = MESSAGE if self._is_a_message else 1, self._text.encode("utf-8-sig")
            spool.add(
                Piece(self._layer, self._origin, stream, 1, body, claim=SourceClaim((declared.name,)).text)
            )
            (portion,) = new_portions(spool.db)
            taken, _ = reader.read(portion.pieces, Stage.NEW, False, False, round(now_s * SECOND_US), True)
            records = [
                (time_us, each.layer, self._site.names[sensor], value)
                for each in taken
                for time_us, sensor, value in zip(*(x.tolist() for x in each.taken[:3]), strict=True)
            ]
            causes = [f"{each.cause} ({each.lines:,} held)" for each in by_cause(spool).values()]
            habits = [msgpack.decode(x, type=Habits) for (x,) in spool.db.execute("SELECT body FROM habits")]
            warnings = [notices.summary.removeprefix("the feed says: ")] if notices.summary else []
            return SampleReading(
                sorted(records, key=lambda each: each[0]),
                causes + warnings,
                _shown(habits),
                reader.spare_names,
            )


def _envelope(message: Any) -> Declaration:
    """A preset, or else the one list of records that it has."""
    first = message[0] if isinstance(message, list) and message else message
    keys = first if isinstance(first, dict) else {}
    if preset := next((name for name, each in PRESETS.items() if each.fits(keys)), None):
        return Declaration(format=preset)
    lists = [x for x, each in keys.items() if isinstance(each, list) and each and isinstance(each[0], dict)]
    is_a_batch = first is message and len(lists) == 1 and lists[0].isidentifier()
    return Declaration(format="json", records=f"{lists[0]} || @" if is_a_batch else None)


def _shown(habits: list[Habits]) -> dict[str, str]:
    """Those on which all agree. One cell is enough, as the user sees the result."""
    found: dict[str, str] = {}
    for key in "decimal_mark", "date_order":
        values = {getattr(each, key) or each.votes.get(key, (None,))[0] for each in habits} - {None}
        found |= {key: str(values.pop())} if len(values) == 1 else {}
    return found
