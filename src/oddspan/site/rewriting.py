"""Writing a site's tables again, with all the text in them that oddspan does not read."""

from collections.abc import Mapping, Sequence
from itertools import chain, zip_longest
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from oddspan.readings.roster import BATTERY, MAINS, find_batteries, find_per_kelvin
from oddspan.readings.table import Table
from oddspan.readings.writing import write_csv
from oddspan.settings import limits
from oddspan.settings.schema import MAINS_MAH
from oddspan.site.model import Site

Columns = Mapping[str, Sequence[str]]


def spelt(numbers: NDArray[np.float64]) -> list[str]:
    return [np.format_float_positional(each + 0.0, trim="-") for each in numbers]


def table_of(site: Site, name: str, *needed: str) -> Table:
    return Table(site.files.held()[name], needed, site.settings.readings.encoding)


def sensors_table(site: Site) -> Table:
    table = table_of(site, "sensors.csv", "sensor", "channel", *"xyz")
    find_per_kelvin(table)
    find_batteries(table)
    return table


def places_of(site: Site, nodes: NDArray[np.int64]) -> dict[str, list[str]]:
    return dict(zip("xyz", map(spelt, site.positions(nodes).T), strict=True))


def write_sensors(site: Site, path: Path, others: Columns) -> None:
    """The site's sensors.csv, with these `others` in place of its own columns or after them."""
    sensors, table = np.arange(site.sensors), sensors_table(site)
    columns = {"sensor": list(site.names[: site.sensors]), "channel": site.channel_names(sensors).tolist()}
    columns |= places_of(site, sensors)
    terms = {"zero": site.zeros, "per_kelvin": site.per_kelvin}
    columns |= {name: spelt(term(sensors)) for name, term in terms.items() if table.has(name)}
    if table.has(BATTERY) or site.own_mah:
        cells = {mah: np.format_float_positional(mah, trim="-") for mah in site.own_mah.values()}
        cells |= {0: "", MAINS_MAH: MAINS}
        columns[BATTERY] = [cells[site.own_mah.get(each, 0)] for each in sensors.tolist()]
    write_over(site, table, {**columns, **others}, path)


def write_over(site: Site, table: Table, columns: Columns, path: Path) -> None:
    """The table with these columns. They may be longer than it, which adds rows."""
    # A place in the table, or the heading of a new column. The order stays, as it tells units from records.
    places: list[int | str] = [*range(len(table.header))]
    end = max(at for at, heading in enumerate(table.headings) if heading in columns) + 1
    new = [name for name in columns if not table.has(name)]
    places[end:end] = [name for name in new if name != BATTERY]
    places += [name for name in new if name == BATTERY]  # Rows that are added by hand may then leave it out.
    headings = [table.headings[at] if isinstance(at, int) else at for at in places]

    def widened(row: Sequence[str], own: dict[str, str]) -> list[str]:
        cells = ("".join(row[at : at + 1]) if isinstance(at, int) else "" for at in places)
        return [*map(own.get, headings, cells), *row[len(table.header) :]]

    records = (
        row
        for rows in table.batches(limits.MAX_LINKS)
        for row in zip(*map(rows.at, range(len(table.header))), strict=True)
    )
    head = [*table.titles, widened(table.header, {name: name for name in columns})]
    head += (widened(row, {}) for _, row in table.under if row)
    body = (
        widened(row, dict(zip(columns, own, strict=True)))
        for own, row in zip_longest(zip(*columns.values(), strict=True), records, fillvalue=())
    )
    write_csv(path, head[0], chain(head[1:], body), marked=bool(site.settings.readings.encoding))
