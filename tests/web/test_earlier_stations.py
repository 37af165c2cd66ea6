"""Today's client at a station of a release that cannot page its alarms."""

import pytest

from harness.web.fake import served
from harness.web.helpers import small_site
from oddspan.client import StationSource
from oddspan.errors import UserError
from oddspan.history.index import AlarmIndex


def test_an_export_of_alarms_ends_at_a_station_that_repeats_its_list_newest_first(tmp_path, monkeypatch):
    def ignore_after(index, state, offset, limit, *_, **__):
        pages.append(page := listed(index, state, offset, limit) if len(pages) < 9 else [])
        return page

    listed, pages = AlarmIndex.listed, []
    monkeypatch.setattr(AlarmIndex, "listed", ignore_after)
    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.save(outliers=[4], times=3)
        cluster.save(outliers=[4, 6], times=3)
        with pytest.raises(UserError, match="it runs an earlier version"):
            StationSource(cluster.urls[0]).alarms()
