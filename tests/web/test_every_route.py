"""What holds of every route. The routes come from the station's description, so no new one can escape."""

import asyncio
import ctypes
import gc
import json
import socket
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from http.client import HTTPConnection

import pytest

from harness.sites import edit_site
from harness.web.fake import served
from harness.web.helpers import bridge, eventually, http, small_site
from oddspan import Remote
from oddspan.alarms.findings import Findings
from oddspan.site.load import load_site
from oddspan.web import access, clients, pages, service

TOKEN = "the-cluster-own-token"
OF_THIS_STATION = {"/api/status", "/metrics"}
SAVES_NOTHING = "/api/revisions/preview"
GO_ON = "/api/stations/go-on-without"
"""It is for stations that cannot save, so it has a test of its own."""


class Walk:
    """Two stations, with something for every route to act on."""

    def __init__(self, cluster, folder):
        self.cluster, self.urls = cluster, cluster.urls
        for backend in cluster.backends:
            backend.recorded = True
        cluster.save(outliers=[2], times=3)
        cluster.save(outliers=[3, 5], times=15)
        self.paths = self.ask("/openapi.json").json()["paths"]
        alarms = eventually(lambda: self.ask("/api/alarms").json().get("alarms"))
        ids = {each["id"].split("-")[1]: each["id"] for each in alarms}
        self.ask("/api/works", {"sensors": ["S8"], "seconds": 9000}).raise_for_status()
        edited = edit_site(cluster.site.folder, folder / "edited", toml={"Test site": "Renamed"})
        packed = load_site(edited, need_readings=False).files.packed
        files = {"folder": "site", "files": {name: b64encode(data).decode() for name, data in packed.items()}}
        signed = {
            "/api/alarms/acknowledge": {"alarms": [ids["3"]]},
            "/api/alarms/shelve": {"alarms": [ids["5"]], "seconds": 600},
            "/api/alarms/reset": {"alarms": [ids["2"]]},
            "/api/sensor/pin": {"name": "S7"},
            "/api/snapshots": {"round": 17},
            "/api/histories": {"name": "S9", "round": 17},
            "/api/works": {"sensors": ["S1"], "seconds": 600},
            "/api/works/end": {"id": 1},
            "/api/revisions": files | {"base": 0},
        }
        self.posts = {SAVES_NOTHING: files} | {
            path: body | {"operator": "day"} for path, body in signed.items()
        }
        self.posts["/api/users"] = {"name": "Guest", "role": "viewer"}
        self.posts["/api/users/revoke"] = {"name": "Guest"}
        assert {*self.posts, GO_ON} == {path for path, methods in self.paths.items() if "post" in methods}

    @property
    def gets(self):
        return [address(path, each["get"], 17, "S9") for path, each in self.paths.items() if "get" in each]

    def ask(self, path, body=None, token=TOKEN, at=0, key=None):
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        method, headers = "POST" if body else "GET", headers | ({"Idempotency-Key": key} if key else {})
        with http.stream(method, self.urls[at] + path, json=body, headers=headers) as answer:
            if path != "/api/stream" or not answer.is_success:
                answer.read()
            return answer

    def statuses(self, token, at=0):
        asked = [(path, None) for path in self.gets] + list(self.posts.items())
        return {(path, bool(body)): self.ask(path, body, token, at).status_code for path, body in asked}

    def user(self, name, role="administrator"):
        return Remote(self.urls[0], TOKEN).add_user(name, role).token

    def revoke(self, name):
        Remote(self.urls[0], TOKEN).revoke_user(name)

    def saved(self):
        """How many notes requests have saved. The stations add their findings by themselves."""
        return sum(note.body[1] != Findings.__struct_config__.tag for note in list(self.cluster.notes))

    def overtake(self, meanwhile):
        """What station b submits next waits until that has happened, as when b is cut off."""
        backend = self.cluster.backends[1]

        async def await_pair():
            if access.admitted.get(None):
                del backend.await_pair
                await asyncio.to_thread(meanwhile)

        backend.await_pair = await_pair

    def lag(self):
        """Station b gets no more records until it asks the others, and does not know that."""
        backend = self.cluster.backends[1]
        self.ask("/api/users", at=1).raise_for_status()
        backend.frozen = self.cluster.tip

        async def most_saved():
            backend.frozen = None
            return self.cluster.tip.rounds

        backend.status = lambda: replace(type(backend).status(backend), saving=True)
        backend.most_saved = most_saved


def address(path, operation, number, sensor):
    needs_name = any(each["name"] == "name" for each in operation.get("parameters", ()))
    path = path.format(number=0 if "{file}" in path else number, file="site.toml")
    return path + f"?name={sensor}" * needs_name


@pytest.fixture
def walk(tmp_path, request):
    with served(
        small_site(tmp_path), tmp_path, 2, token=TOKEN, local=getattr(request, "param", False)
    ) as both:
        yield Walk(both, tmp_path)


def test_no_token_and_a_revoked_one_get_nothing_and_each_role_only_its_part(walk):
    tokens = {role: walk.user(role, role) for role in ("viewer", "operator", "administrator")}
    walk.revoke("administrator")
    assert {*walk.statuses(None).values(), *walk.statuses(tokens["administrator"], 1).values()} == {401}
    for role in "viewer", "operator":
        for (path, is_post), status in walk.statuses(tokens[role], 1).items():
            is_beyond = "users" in path or (is_post and (role == "viewer" or "revisions" in path))
            assert (status == 403) == is_beyond and status != 401, (role, path)


def test_only_the_cluster_s_own_token_lets_stations_go_on_without_one(walk):
    orders = []

    async def go_on_without(name):
        orders.append(name)

    walk.cluster.backends[0].go_on_without = go_on_without
    tokens = [None, *(walk.user(role, role) for role in ("viewer", "operator", "administrator")), TOKEN]
    assert [walk.ask(GO_ON, {"name": "c"}, each).status_code for each in tokens] == [401, 403, 403, 403, 200]
    assert orders == ["c"]


def test_a_station_that_has_not_caught_up_marks_all_that_it_gives_as_stale_and_saves_nothing(walk):
    backend = walk.cluster.backends[1]
    behind = {"serving": False, "saving": False, "pair": [], "stale": True}
    backend.status = lambda: replace(type(backend).status(backend), **behind)
    own = {"/api/me", "/api/pending", "/api/pending/alarms", "/api/revisions/0/site.toml", *OF_THIS_STATION}
    answers = {path: walk.ask(path, at=1) for path in set(walk.gets) - own}
    given = {path for path, answer in answers.items() if answer.status_code != 503}
    assert {path for path in given if answers[path].headers.get("oddspan-stale") != "true"} == set()
    assert {"/api/rounds", "/api/rounds/17", "/api/alarms", "/api/events", "/api/works"} <= given
    assert walk.ask("/api/rounds?after=17", at=1).status_code == 503
    before = walk.saved()
    assert {walk.ask(path, body, at=1).status_code for path, body in walk.posts.items()} == {503}
    assert walk.saved() == before


def test_a_token_that_is_revoked_while_its_body_is_held_back_saves_nothing(walk):
    token, held = walk.user("Leaver"), {}
    walk.user("Guest")
    for path, body in walk.posts.items():
        held[path] = client = HTTPConnection(walk.urls[0].removeprefix("http://"), timeout=60)
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        client.request("POST", path, headers=headers | {"Content-Length": len(json.dumps(body))})
    walk.revoke("Leaver")
    before = walk.saved()
    for path, client in held.items():
        client.send(json.dumps(walk.posts[path]).encode())
        assert (client.getresponse().status, walk.saved()) == (401, before), path
        client.close()


def test_a_lagging_station_saves_nothing_for_a_token_that_another_has_revoked(walk):
    for path, body in walk.posts.items():
        token = walk.user("Leaver")
        walk.lag()
        walk.revoke("Leaver")
        before = walk.saved()
        assert (walk.ask(path, body, token, 1).status_code, walk.saved()) == (401, before), path


def test_a_request_that_its_user_s_revocation_overtakes_saves_nothing(walk):
    walk.user("Guest")
    posts = walk.posts | {"/api/users": {"name": "Friend", "role": "administrator"}}
    for path in posts.keys() - {SAVES_NOTHING}:
        token, before = walk.user("Leaver"), walk.saved()
        walk.overtake(lambda: walk.revoke("Leaver"))
        assert (walk.ask(path, posts[path], token, 1).status_code, walk.saved()) == (401, before + 1), path


def test_a_request_that_another_user_s_change_overtakes_is_saved_once(walk):
    token = walk.user("Stayer")
    for path, body in walk.posts.items():
        if path != SAVES_NOTHING:
            walk.overtake(partial(walk.user, path))
            before = walk.saved()
            assert walk.ask(path, body, token, 1).is_success, path
            assert walk.saved() == before + 2 or path == "/api/revisions", path
    assert walk.cluster.site.revision == 1


@pytest.mark.parametrize("walk", [True], indirect=True)
@pytest.mark.parametrize("place", range(12))
def test_a_lagging_station_saves_nothing_without_a_token_once_another_has_a_user(walk, place):
    assert len(walk.posts) == 12
    path, body = list(walk.posts.items())[place]
    walk.lag()
    walk.user("Chief")
    before = walk.saved()
    assert (walk.ask(path, body, None, 1).status_code, walk.saved()) == (401, before), path


def test_no_token_outlasts_a_loss_of_the_logs_end_until_its_user_is_added_again(walk):
    old = walk.user("Night shift")
    walk.cluster.last_loss = 7
    assert set(walk.statuses(old, 1).values()) == {401}
    assert "add its user again" in walk.ask("/api/me", token=old).json()["detail"]
    new = walk.user("Night shift")
    assert [walk.ask("/api/me", token=each, at=1).status_code for each in (old, new)] == [401, 200]
    assert [each.lapsed for each in Remote(walk.urls[1], TOKEN).users()] == [True, False]


def test_every_request_is_saved_once_however_late_it_is_repeated(walk):
    del walk.posts[SAVES_NOTHING]
    for path, body in walk.posts.items():
        before = walk.saved()
        assert (walk.ask(path, body, key=path).status_code, walk.saved() > before) == (200, True), path
    # The first user has come meanwhile, and now the revoked one comes back.
    token = walk.user("Guest")
    walk.cluster.save(times=30)
    before = walk.saved()
    for path, body in walk.posts.items():
        assert (walk.ask(path, body, at=1, key=path).status_code, walk.saved()) == (200, before), path
    assert walk.ask("/api/me", token=token).status_code == 200


def test_a_cut_off_station_answers_as_the_others_do_or_says_that_it_may_not(walk, monkeypatch):
    walk.ask("/api/alarms", at=1).raise_for_status()
    walk.cluster.backends[1].frozen = walk.cluster.tip
    for path, body in walk.posts.items():
        walk.ask(path, body).raise_for_status()
    assert not any("oddspan-stale" in walk.ask(path).headers for path in walk.gets)
    monkeypatch.setattr(service, "CATCH_UP_S", 0.05)
    marked = set()
    for path in set(walk.gets) - OF_THIS_STATION - {"/api/stream"}:
        if (answer := walk.ask(path, at=1)).status_code == 503:
            continue
        if answer.headers.get("oddspan-stale") == "true":
            marked.add(path)
        else:
            assert answer.content == walk.ask(path).content, path
    assert {"/api/alarms", "/api/works", "/api/watched", "/api/revisions"} <= marked
    assert [walk.ask("/api/alarms", at=at).json()["stale"] for at in (0, 1)] == [False, True]
    assert not {"/api/snapshots", "/api/histories?name=S9"} & marked


def test_a_repeat_at_a_cut_off_station_is_marked_as_stale_or_refused(walk, monkeypatch):
    # The answer about a revision never changes.
    del walk.posts[SAVES_NOTHING], walk.posts["/api/revisions"]
    for path, body in walk.posts.items():
        for at in 0, 1:
            answer = walk.ask(path, body, at=at, key=path).raise_for_status()
            assert "oddspan-stale" not in answer.headers, path
    walk.cluster.backends[1].frozen = walk.cluster.tip
    monkeypatch.setattr(service, "CATCH_UP_S", 0.05)
    for path, body in walk.posts.items():
        answer = walk.ask(path, body, at=1, key=path)
        if "users" in path:
            assert answer.status_code == 503
        else:
            assert (answer.status_code, answer.headers.get("oddspan-stale")) == (200, "true"), path
            assert "alarms" not in path or answer.json()["stale"]


def test_a_lagging_station_catches_up_before_it_gives_what_may_have_changed(walk):
    for path in set(walk.gets) - OF_THIS_STATION - {"/api/stream"}:
        walk.lag()
        walk.ask("/api/works", {"sensors": ["S1"], "seconds": 600}).raise_for_status()
        assert walk.ask(path, at=1).content == walk.ask(path).content, path


class _Heap(ctypes.Structure):
    _fields_ = [("counts", ctypes.c_size_t * 10)]


def heap_bytes():
    """In use, by glibc's count. `tracemalloc` would make these answers ten times as slow."""
    gc.collect()
    (count := ctypes.CDLL(None).mallinfo2).restype = _Heap
    return sum(count().counts[each] for each in (4, 7))  # Mapped apart, and in the heaps.


def test_stalled_readers_of_any_route_cost_bounded_memory_and_hold_nobody_up(tmp_path, monkeypatch):
    monkeypatch.setattr(clients, "UNREAD_BYTES", 12 * 2**20)
    monkeypatch.setattr(pages, "HELD_BYTES", 4 * 2**20)

    def stalled(path):
        client = socket.socket()
        client.settimeout(120)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 536)  # So the kernel holds little.
        client.connect(("127.0.0.1", cluster.options[0].port))
        client.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
        client.recv(1)
        return client

    with served(bridge(tmp_path, 1), tmp_path) as cluster, ThreadPoolExecutor(8) as pool:
        cluster.save(status="refused", times=300)
        url, large = cluster.urls[0], []
        eventually(lambda: http.get(f"{url}/api/alarms").is_success)
        for path, methods in http.get(f"{url}/openapi.json").json()["paths"].items():
            if (operation := methods.get("get")) is None:
                continue
            paths = [address(path, operation, 0, cluster.site.names[0])] * 40
            for limit in (each for each in operation.get("parameters", ()) if each["name"] == "limit"):
                most = min(limit["schema"].get("maximum", 1000), 10_000)
                paths = [f"{paths[0]}{'&' if '?' in paths[0] else '?'}limit={most:.0f}"] * 40
            if path == "/api/stream":
                paths = [f"{path}?after={7 * n}" for n in range(40)]
            elif len(http.get(url + paths[0]).content) < 256 * 1024:
                continue
            large.append(path)
            with ExitStack() as held:
                before = heap_bytes()
                for client in pool.map(stalled, paths):
                    held.enter_context(client)
                eventually(lambda: path == "/api/stream" or http.get(url + paths[0]).is_success)  # noqa: B023
                # Beside the allowance, rounds have a cache.
                assert heap_bytes() - before < (56 if path == "/api/stream" else 28) * 2**20, path
    assert {"/api/rounds", "/api/stream", "/api/links", "/api/links.csv", "/api/batteries"} <= set(large)
