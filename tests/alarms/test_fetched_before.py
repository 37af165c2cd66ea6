"""A sensor's own history shows that it is back, where no round has saved its value from before."""

from contextlib import closing

import pytest
from msgspec import msgpack

from harness.web.fake import Log, indexed
from harness.web.helpers import small_site
from oddspan.alarms.notes import Act
from oddspan.history.fetches import Fetches
from oddspan.log.values import Value
from oddspan.protocol.recorded import NoValue, RecordedSample, RecordedSpan, encode_samples

FAILED = 4026


def pages_of(log, before, after):
    site, fetches = log.site, Fetches()
    log.save(times=50)
    log.save(outliers=[4], times=5)
    log.save_note(msgpack.encode(Act(b"1", ("outlier-4-52",), "", "")))
    fetches.take(request := fetches.history_request(4, 52, site, 54))
    for code in request.spans:
        first, length, _ = RecordedSpan.of(code)
        samples = [RecordedSample(before if each < 50 else FAILED) for each in range(first, first + length)]
        (pieces,) = fetches.pieces([{code: {4: encode_samples(samples)}}], 54, site)
        log.save_note(msgpack.encode(pieces), pieces.id)
    log.save(values=[Value(4, after, None)], times=12)
    with closing(indexed(log)) as index:
        return [each.event.change for each in index.events(0, 9)].count("raised")


@pytest.mark.parametrize(
    ("before", "after", "pages"),
    [(6000, 6030, 1), (6000, 1500, 2), (6000, FAILED, 2), (FAILED, FAILED, 2), (NoValue.RESTARTED, 6030, 2)],
    ids=["mended", "into another crowd", "others join it", "it had lain there before", "it has rebooted"],
)
def test_the_end_of_a_serious_spell_pages_nobody_if_its_history_shows_it_back(tmp_path, before, after, pages):
    assert pages_of(Log(small_site(tmp_path)), before, after) == pages


@pytest.mark.parametrize(("threshold", "after", "pages"), [(1, 6030, 2), (40, 6500, 1)])
def test_a_sensor_is_back_by_today_s_threshold_and_not_by_its_calibration_s(
    tmp_path, threshold, after, pages
):
    log = Log(small_site(tmp_path))
    log.edit(toml={"threshold = 4.0": f"threshold = {threshold}"})
    assert pages_of(log, 6000, after) == pages
