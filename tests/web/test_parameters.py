"""No request passes over a parameter."""

import pytest

from harness.web import dashboard
from harness.web.helpers import get, http

cluster = pytest.fixture(dashboard.one_station)


def test_every_route_refuses_a_parameter_that_it_does_not_take(cluster):
    cluster.save()
    (url,) = cluster.urls
    paths = get(f"{url}/openapi.json")["paths"]
    assert len(paths) > 25
    for path, methods in paths.items():
        for method in methods:
            address = url + path.format(number=0, file="site.toml") + "?snice=1"
            with http.stream(method, address, json={} if method == "post" else None) as response:
                assert response.status_code == 422, (method, path)
                assert b"snice is not a parameter" in response.read()


@pytest.mark.parametrize(
    ("request_", "words"),
    [
        ("events?sensor=S1&sensor=S2", "sensor may be given only once"),
        ("sensor/trend?name=S1&rounds=5&seconds=600", "either rounds or seconds"),
        ("rounds?since=2027-03-02", "which takes after, limit"),
    ],
)
def test_a_parameter_that_would_count_for_nothing_is_refused(cluster, request_, words):
    response = http.get(f"{cluster.urls[0]}/api/{request_}")
    assert response.status_code == 422 and words in response.json()["detail"]


def test_the_dashboard_opens_from_a_link_to_which_a_mailer_has_added_a_parameter(cluster):
    assert http.get(f"{cluster.urls[0]}/?utm_source=mail").status_code == 200


def test_a_sensors_values_are_selected_by_time(cluster):
    cluster.save(outliers=[3], times=10)

    def rounds(**period):
        return [each["round"] for each in get(f"{cluster.urls[0]}/api/sensor/values", name="S3", **period)]

    assert rounds(since="2027-03-02T08:33Z") == [6, 7, 8, 9]
    assert rounds(since="2027-03-02T08:31Z", until="2027-03-02T08:33Z", after=3) == [4, 5]
    assert rounds(since="2030-01-01") == []
