"""Seeded batches of medians, and the archive that they must give, worked out the plain way."""

import random
import shutil
from contextlib import closing
from datetime import UTC, datetime

from harness.web.helpers import small_site
from oddspan.archive.notes import medians_body, medians_id
from oddspan.log.record import Identity, LogHead, Unchained
from oddspan.log.replica import State
from oddspan.log.revisions import notes_of
from oddspan.log.store import Store, Write
from oddspan.protocol.medians import BLOCK_MS, MedianBatch, MedianGap, MedianRow
from oddspan.site.load import load_site

FIRST_BLOCK = int(datetime(2027, 1, 1, tzinfo=UTC).timestamp()) * 1000 // BLOCK_MS


def time_of(block):
    return datetime.fromtimestamp(block * BLOCK_MS / 1000, UTC)


def unruly_batches(seed, sensors, blocks, count, revisions=1):
    """They come in any order, and many rows repeat a sensor and block with another value or rank."""
    rng = random.Random(seed)

    def row(near):
        place = rng.randrange(sensors), FIRST_BLOCK + (near + rng.randrange(12)) % blocks
        revision, rank = rng.randrange(revisions), rng.randrange(3)
        if rng.random() < 0.05:
            return MedianRow(*place, None, None, revision, rng.choice(list(MedianGap)[1:]), rank)
        celsius = None if rng.random() < 0.1 else rng.randrange(-200, 400) / 10
        return MedianRow(*place, rng.randrange(-9999, 9999) / 20, celsius, revision, rank=rank)

    nears = (rng.randrange(blocks) for _ in range(count))
    return [MedianBatch([row(near) for _ in range(rng.randrange(8 * sensors))]) for near in nears]


def standing(batches):
    """By sensor and block."""
    found = {}
    for row in (row for batch in batches for row in batch.rows):
        if row[:2] not in found or row.rank > found[row[:2]].rank:
            found[row[:2]] = row
    return found


def long_table(batches):
    rows = sorted(standing(batches).values(), key=lambda row: (row.block, row.sensor))
    return [(f"S{row.sensor}", time_of(row.block), row.value, row.temperature) for row in rows if not row.gap]


def save_medians(log, batches):
    """In a fake station's log."""
    for batch in batches:
        log.save_note(medians_body(batch), medians_id(batch))


def write_store(folder, history, batches):
    """A station's folder with these revisions and medians, and no rounds."""
    identity = Identity.new(history.sites[0].fingerprint, ["a"], time_of(FIRST_BLOCK))
    revisions = {note_id: body for each in history.revisions for note_id, body in notes_of(each)}
    tip = LogHead.origin(identity)
    with closing(Store(folder)) as store:
        store.open()

        def save(note_id, body):
            records = tip.chained([Unchained(body, note_id)])
            store.write(Write(identity, State(saved=tip.after(records)), records))
            return tip.after(records)

        for note in revisions.items():
            tip = save(*note)
        for batch in batches:
            tip = save(medians_id(batch), medians_body(batch))
    return folder


def warm_site(folder, sensors):
    """A small site whose sensors have thermometers."""
    site = small_site(folder, sensors)
    shutil.copy(site.folder / "readings.csv", site.folder / "temperatures.csv")
    return load_site(site.folder)
