"""What the archive holds in memory grows neither with its readers nor with a full disk."""

from contextlib import suppress
from types import SimpleNamespace

import numpy as np
import pytest

from harness.archives import long_table, save_medians, unruly_batches, warm_site
from harness.web.fake import served
from harness.web.helpers import answered, eventually, http
from oddspan.api.archive import ArchiveQuery
from oddspan.api.periods import NEVER_MS
from oddspan.archive import query, service, store
from oddspan.web.allowance import UNSIZED_BYTES
from oddspan.web.clients import Claims


def test_a_part_of_the_archive_is_no_larger_than_its_reader_is_reckoned():
    names, asked = [f"S{number}" for number in range(6000)], []
    medians = SimpleNamespace(channels=dict.fromkeys(names, "strain"), blocks=lambda: np.arange(2000))
    medians.rows = lambda names, blocks: asked.append(len(names) * len(blocks)) or 1 / 0
    with suppress(ZeroDivisionError):
        next(query.answer(medians, ArchiveQuery((), None, -NEVER_MS, NEVER_MS)))
    (rows,), least_row_bytes = asked, 24
    assert rows * least_row_bytes <= UNSIZED_BYTES


@pytest.fixture
def cluster(tmp_path):
    with served(warm_site(tmp_path, 12), tmp_path) as cluster:
        yield cluster


def test_a_reader_of_a_larger_site_is_reckoned_at_what_it_holds(cluster, monkeypatch):
    claims, make_room = [], Claims.make_room
    monkeypatch.setattr(Claims, "make_room", lambda own, claim: claims.append(claim) or make_room(own, claim))
    monkeypatch.setattr(query, "LEAST_BLOCKS", 100_000)
    answered(f"{cluster.urls[0]}/api/archive")
    assert max(claims) >= 12 * 100_000 * 24


def test_medians_that_a_full_disk_refuses_wait_in_the_log_and_none_is_lost(cluster, monkeypatch):
    held, advance, is_full = [], store.ArchiveStore.advance, [True]

    def measured(archive, *arguments):
        advance(archive, *arguments)
        held.append(sum(map(len, archive._unfiled)))

    monkeypatch.setattr(store.ArchiveStore, "advance", measured)
    monkeypatch.setattr(service, "lacks_room", lambda _: is_full[0])
    for name, size in {"UNFILED_ROWS": 200, "MOST_UNFILED_ROWS": 1000, "_NOTES_AT_ONCE": 2}.items():
        monkeypatch.setattr(store, name, size)
    save_medians(cluster, batches := unruly_batches(0, 12, 900, 100))
    url = f"{cluster.urls[0]}/api/archive"
    eventually(lambda: "cannot be written" in http.get(url).text)
    is_full[0] = False
    assert [each["value"] for each in answered(url)] == [value for _, _, value, _ in long_table(batches)]
    assert 1000 <= max(held) < 1200
