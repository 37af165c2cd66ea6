"""No number in a request is too large for a proper answer."""

from harness.web.fake import served
from harness.web.helpers import answered, http, small_site

REQUIRED = {"name": "S2", "number": 0, "file": "site.toml", "since_ms": 0, "until_ms": 1}


def test_no_route_fails_on_a_number_that_no_machine_word_holds(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.save(outliers=[2], times=3)
        answered(f"{(url := cluster.urls[0])}/api/alarms")
        routes, statuses = answered(f"{url}/openapi.json")["paths"], {}
        for path in (path for path in routes if "get" in routes[path] and path != "/api/stream"):
            parameters = routes[path]["get"].get("parameters", [])
            usual = {each["name"]: REQUIRED[each["name"]] for each in parameters if each["required"]}
            for name in (each["name"] for each in parameters if "integer" in str(each["schema"])):
                for number in 2**63, 10**30, -(10**30):
                    given = usual | {name: number}
                    query = {key: value for key, value in given.items() if f"{{{key}}}" not in path}
                    answer = http.get(url + path.format(**given), params=query)
                    statuses[path, name, number] = answer.status_code
    assert len(statuses) > 100 and [asked for asked, status in statuses.items() if status == 500] == []
