"""The OpenAPI description and the example alert rules say what the station really serves."""

import re
from pathlib import Path

import msgspec
import numpy as np
import pytest
from prometheus_client.parser import text_string_to_metric_families

from harness.archives import save_medians, unruly_batches
from harness.side_trials import two_sided, verdict
from harness.web.fake import decide, decide_exactly, served
from harness.web.helpers import eventually, get, http, small_site
from oddspan.history.fetches import Fetches, snapshot_request
from oddspan.log.fetches import Pieces
from oddspan.protocol.health import Gauge
from oddspan.protocol.recorded import RecordedSample, encode_samples

ROOT = Path(__file__).parents[2]
TYPES = {"string": str, "integer": int, "number": (int, float), "boolean": bool, "null": type(None)}
TYPES |= {"array": list, "object": dict}


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    folder = tmp_path_factory.mktemp("description")
    with served(small_site(folder), folder, token="t" * 16, local=True) as cluster:
        cluster.health.append(Gauge(0, np.arange(2), np.arange(1)).report(11, 1, 10, np.ones(2), np.ones(2)))
        cluster.save_late(decide(cluster.site, 1))
        cluster.edit(toml={"top = 5": "top = 5\nhigh = 9"})
        cluster.save_late(msgspec.structs.replace(decide_exactly(cluster.site, 2, [99] * 40), revision=1))
        cluster.pending += [decide(cluster.site, number, [4]) for number in (12, 13, 14)]
        works = {"sensors": ["S20"], "region": {"x": [30, 31]}, "seconds": 60}
        http.post(f"{cluster.urls[0]}/api/works", json=works).raise_for_status()
        http.post(f"{cluster.urls[0]}/api/sensor/pin", json={"name": "S2"}).raise_for_status()
        http.post(f"{cluster.urls[0]}/api/users", json={"name": "Wall", "role": "viewer"}).raise_for_status()
        save_medians(cluster, unruly_batches(0, 40, 30, 3))
        cluster.saving = False
        cluster.save(outliers=[2, 3], unreached=[(5, 9)], times=11)
        cluster.save(outliers=[2, 3], unreached=[(5, 30)])
        for request in (
            snapshot_request(decide(cluster.site, 3), cluster.site, 11, None, True),
            Fetches().history_request(2, 0, cluster.site, 11),
        ):
            pieces = Pieces(request.id, 11, {request.spans[0]: {2: encode_samples([RecordedSample(7)])}})
            for note in request, pieces:
                cluster.save_note(msgspec.msgpack.encode(note), note.id)
        yield cluster.urls[0]


@pytest.fixture
def fed_url(tmp_path):
    with served(two_sided(tmp_path / "site"), tmp_path, token="t" * 16, local=True) as cluster:
        cluster.save_late(verdict(cluster.site, True, 0, np.array([400.0, *[600] * 8])))
        yield cluster.urls[0]


def fits(value, schema, schemas):
    if "$ref" in schema:
        return fits(value, schemas[schema["$ref"].rpartition("/")[2]], schemas)
    if "anyOf" in schema:
        return any(fits(value, choice, schemas) for choice in schema["anyOf"])
    if not isinstance(value, TYPES[schema["type"]]):
        return False
    if schema["type"] == "array":
        items = schema.get("prefixItems") or [schema["items"]] * len(value)
        return all(fits(item, each, schemas) for item, each in zip(value, items, strict=True))
    if schema["type"] == "object":
        fields = schema.get("properties") or dict.fromkeys(value, schema["additionalProperties"])
        return fields.keys() == value.keys() and all(fits(value[key], fields[key], schemas) for key in value)
    return value in schema.get("enum", [value])


def test_every_answer_fits_its_schema(url, fed_url):
    description = get(f"{url}/openapi.json")
    checked = 0
    for path, methods in description["paths"].items():
        content = methods.get("get", {"responses": {"200": {"content": {}}}})["responses"]["200"]["content"]
        if "application/json" in content:
            named = {"name": "S2"} if "sensor" in path else {}
            station = fed_url if path.startswith("/api/fed") else url
            answer = get(station + path.replace("{number}", "3"), token="t" * 16, **named)
            assert answer
            assert fits(
                answer, content["application/json"]["schema"], description["components"]["schemas"]
            ), path
            checked += 1
    assert checked == 41


def test_the_manual_names_every_route_and_metric(url):
    manual = (ROOT / "docs/interface.md").read_text()
    for path in get(f"{url}/openapi.json")["paths"]:
        assert path.replace("{number}", "N").replace("{file}", "FILE") in manual
    for family in text_string_to_metric_families(http.get(f"{url}/metrics").text):
        assert family.name.removeprefix("oddspan_") in manual


def test_the_example_alerts_use_only_metrics_that_exist(tmp_path):
    nowhere = "http://127.0.0.1:1/"
    with served(small_site(tmp_path), tmp_path, webhook=nowhere, alertmanagers=[nowhere]) as cluster:
        cluster.leader = "b"
        eventually(lambda: "oddspan_alertmanager_up{" in http.get(f"{cluster.urls[0]}/metrics").text)
        cluster.health.append(Gauge(0, np.arange(2), np.arange(1)).report(0, 1, 10, np.ones(2), np.ones(2)))
        cluster.save(outliers=[2], unreached=[(5, 9)], times=3)
        families = text_string_to_metric_families(http.get(f"{cluster.urls[0]}/metrics").text)
    samples = {(s.name, *s.labels.values()): s.value for family in families for s in family.samples}
    assert set(re.findall(r"oddspan_\w+", (ROOT / "deploy/alerts.yml").read_text())) <= {
        key[0] for key in samples
    }
    assert samples["oddspan_alarms", "new"] == samples["oddspan_round_outliers", "strain"] == 1
    assert samples["oddspan_round_sensors", "unreached"] == 4
    assert samples["oddspan_round_status", "partial"] == 1


@pytest.mark.parametrize("unknown", [{"status": "refused"}, {"status": "incomplete"}, {"too_few": [0]}])
def test_the_number_of_outliers_is_left_out_where_it_is_not_known(tmp_path, unknown):
    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.save(**unknown)
        text = http.get(f"{cluster.urls[0]}/metrics").text
    assert "oddspan_round_status{" in text and 'oddspan_round_outliers{channel="strain"}' not in text
