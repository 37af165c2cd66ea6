"""Everything that names a round gives that round's own time."""

from msgspec import structs

from harness.web.fake import START, decide, served
from harness.web.helpers import get, small_site


def test_a_gap_in_time_moves_only_the_rounds_after_it_in_every_answer(tmp_path):
    site, day_ms = small_site(tmp_path), 1000 * (int(START.timestamp()) + 86_400)
    with served(site, tmp_path) as cluster:
        url = cluster.urls[0]
        cluster.save(outliers=[4], times=3)
        for number in 3, 4, 5:
            cluster.save(
                structs.replace(decide(site, number, [4, 6]), time_ms=day_ms + 30_000 * (number - 3))
            )
        cluster.pending = [decide(site, 6), structs.replace(decide(site, 7), time_ms=day_ms + 600_250)]

        times = [f"2027-03-0{day}T08:{time}Z" for day in "23" for time in ("30:00", "30:30", "31:00")]
        for path in "rounds", "timeline":
            assert [each["time"] for each in get(f"{url}/api/{path}")] == times
        assert get(f"{url}/api/rounds/3/view")["time"] == times[3]
        alarms = get(f"{url}/api/alarms")["alarms"]
        assert sorted(alarm["raised"] for alarm in alarms) == [times[2], times[5]]
        pending = [each["time"] for each in get(f"{url}/api/pending")]
        assert pending == ["2027-03-03T08:31:30Z", "2027-03-03T08:40:00.250Z"]
