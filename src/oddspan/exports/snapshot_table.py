"""A snapshot as a CSV file."""

import csv
import io

from oddspan.api.fetched import Snapshot
from oddspan.exports.tables import inert


def as_csv(snapshot: Snapshot) -> bytes:
    """Only a file with more than ASCII gets the byte-order mark, without which Excel would misread it."""
    writer = csv.writer(out := io.StringIO(), lineterminator="\n", quoting=csv.QUOTE_NONNUMERIC)
    out.write("sensor,value,channel,unreached,reason\n")
    for each in snapshot.readings:
        writer.writerow(
            [inert(each.sensor), each.value, inert(each.channel), int(each.unreached), each.reason]
        )
    return (text := out.getvalue()).encode("ascii" if text.isascii() else "utf-8-sig")
