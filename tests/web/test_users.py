"""Named users: their roles, their names on actions, and revoking them."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest
from msgspec import msgpack, structs
from playwright.sync_api import expect

from harness.processes import assert_refused, oddspan
from harness.web.alarms import set_clock
from harness.web.dashboard import ALARM_ROUNDS, alarms, served, small_site
from harness.web.helpers import eventually, http
from oddspan import Remote, UserError
from oddspan.alarms.notes import Act, encode_note
from oddspan.api.users import Account, Accounts, User, digest_of, token_of
from oddspan.log.record import placeholder
from oddspan.station.peer_clocks import PeerClocks
from oddspan.web import service
from oddspan.web.actions import nonce_for

TOKEN = "the-cluster-own-token"


@pytest.fixture
def cluster(tmp_path, request):
    with served(
        small_site(tmp_path), tmp_path, 2, token=TOKEN, local=getattr(request, "param", False)
    ) as cluster:
        cluster.save(outliers=[3], times=ALARM_ROUNDS)
        yield cluster


def add(cluster, name, role):
    return Remote(cluster.urls[0], TOKEN).add_user(name, role).token


def ask(url, path, token, body=None, **headers):
    headers |= {"Authorization": f"Bearer {token}"} if token else {}
    return http.request("GET" if body is None else "POST", f"{url}/api/{path}", json=body, headers=headers)


def acknowledge(url, token, **more):
    (alarm,) = eventually(lambda: ask(url, "alarms", TOKEN).json().get("alarms"))
    return ask(url, "alarms/acknowledge", token, {"alarms": [alarm["id"]], **more})


def test_each_role_may_do_its_part_and_no_more_at_any_station(cluster):
    url, revision = cluster.urls[1], {"folder": "site", "files": {}}
    for role, allowed in ("viewer", 1), ("operator", 2), ("administrator", 5):
        token = add(cluster, role.title(), role)
        assert ask(url, "me", token).json() == {"name": role.title(), "role": role}
        answers = [
            ask(url, "rounds", token),
            ask(url, "sensor/pin", token, {"name": "S5"}),
            ask(url, "revisions/preview", token, revision),
            ask(url, "users", token),
            ask(url, "users", token, {"name": f"friend of {role}", "role": "administrator"}),
        ]
        assert [each.status_code == 403 for each in answers] == [n >= allowed for n in range(5)]


def test_a_viewer_is_refused_at_every_route_that_changes_anything(cluster):
    token, url = add(cluster, "Wall display", "viewer"), cluster.urls[0]
    paths = http.get(f"{url}/openapi.json", params={"token": token}).json()["paths"]
    posts = [path.removeprefix("/api/") for path, methods in paths.items() if "post" in methods]
    assert len(posts) > 8 and {ask(url, path, token, {}).status_code for path in posts} == {403}


def test_the_station_signs_every_action_whatever_name_is_claimed(cluster):
    token, url, claim = add(cluster, "Night shift", "administrator"), cluster.urls[1], {"operator": "Chief"}
    acknowledge(url, token, **claim).raise_for_status()
    ask(url, "sensor/pin", token, {"name": "S5", **claim}).raise_for_status()
    ask(url, "works", token, {"sensors": ["S1"], "seconds": 600}).raise_for_status()
    files = cluster.history.revisions[0].files
    (cluster.site.folder / "site.toml").write_bytes(
        files.content("site.toml").replace(b"Test site", b"Renamed")
    )
    assert oddspan("revise", cluster.site.folder, "--to", url, "--yes", "--token", token).returncode == 0
    assert [each.operator for each in (*cluster.actions, cluster.history.revisions[1])] == ["Night shift"] * 4


def test_the_clusters_token_cannot_pass_for_a_user(cluster):
    url = cluster.urls[0]
    ask(url, "sensor/pin", TOKEN, {"name": "S5", "operator": "Night shift"}).raise_for_status()
    add(cluster, "Night shift", "operator")
    acknowledge(url, TOKEN, operator="Night shift").raise_for_status()
    assert [each.operator for each in cluster.actions] == ["Night shift", "Night shift (cluster token)"]
    for name in " night  SHIFT", "Day shift (Cluster Token)", " ", "a\nb":
        assert ask(url, "users", TOKEN, {"name": name, "role": "viewer"}).status_code in (409, 422)


def test_a_revoked_token_ends_at_every_station_and_so_does_its_stream(cluster):
    token = add(cluster, "Contractor", "operator")
    with http.stream("GET", f"{cluster.urls[1]}/api/stream", params={"token": token}) as stream:
        lines = stream.iter_lines()
        assert "id: 0" in lines
        assert Remote(cluster.urls[0], TOKEN).revoke_user("contractor").revoked_by == "(cluster token)"
        cluster.save()
        assert "id: 3" not in lines
    assert {ask(url, "status", token).status_code for url in cluster.urls} == {401}
    again = add(cluster, "Contractor", "viewer")
    assert [ask(cluster.urls[1], "status", each).status_code for each in (token, again)] == [401, 200]


def test_a_station_that_is_cut_off_takes_no_action_and_denies_no_newer_token(cluster):
    old, url = add(cluster, "Contractor", "operator"), cluster.urls[1]
    cluster.backends[1].frozen = cluster.tip
    new = add(cluster, "Night shift", "operator")
    Remote(cluster.urls[0], TOKEN).revoke_user("Contractor")
    assert ask(url, "status", new).status_code == 503
    assert ask(url, "sensor/pin", old, {"name": "S5"}).status_code == 503
    cluster.backends[1].frozen = None
    assert [ask(url, "sensor/pin", each, {"name": "S5"}).status_code for each in (old, new)] == [401, 200]


def test_users_who_are_added_at_once_at_two_stations_are_all_saved_once(cluster):
    def add_at(n):
        body = {"name": f"Shift {n // 2}", "role": "viewer"}
        return ask(cluster.urls[n % 2], "users", TOKEN, body, **{"Idempotency-Key": f"{n // 2}"}).json()[
            "token"
        ]

    with ThreadPoolExecutor(8) as pool:
        tokens = list(pool.map(add_at, range(16)))
    assert tokens[::2] == tokens[1::2] and len(Remote(cluster.urls[1], TOKEN).users()) == 8
    assert [ask(cluster.urls[0], "me", each).json()["name"] for each in tokens[::2]] == [
        f"Shift {n}" for n in range(8)
    ]


def test_the_log_holds_no_token_and_a_forged_one_is_refused(cluster):
    token = add(cluster, "Night shift", "operator")
    assert cluster.notes_of(Accounts) and not any(token[-48:].encode() in note.body for note in cluster.notes)
    for forged in token[:-48] + "0" * 48, token.replace("-1-", "-7-"), token[-48:], "":
        assert ask(cluster.urls[0], "status", forged).status_code == 401


@pytest.mark.parametrize("cluster", [True], indirect=True)
def test_on_loopback_actions_need_a_token_once_there_is_a_user(cluster):
    url = cluster.urls[1]
    assert ask(url, "sensor/pin", None, {"name": "S5"}).status_code == 200
    token = oddspan("add-user", url, "Night shift", "--role", "operator").stdout.strip()
    assert [ask(url, "rounds", None).status_code, acknowledge(url, None).status_code] == [200, 401]
    assert acknowledge(url, token).status_code == 200
    assert_refused(oddspan("users", url, "--token", token), "needs an administrator")
    assert oddspan("revoke-user", url, "Night shift", "--token", TOKEN).returncode == 0
    assert "; revoked 20" in oddspan("users", url, "--token", TOKEN).stdout
    assert acknowledge(url, None).status_code == 401
    with pytest.raises(UserError, match="no user is called"):
        Remote(url, TOKEN).revoke_user("Nobody")


@pytest.mark.parametrize("cluster", [True], indirect=True)
def test_the_dashboard_asks_for_a_token_and_acts_under_its_name(cluster, visit):
    viewer, operator = add(cluster, "Wall display", "viewer"), add(cluster, "Night shift", "operator")
    page = visit(cluster.urls[0])
    for token, who in (viewer, "Wall display viewer"), (operator, "Night shift operator"):
        expect(page.locator("#caller")).to_have_text("Sign in")
        page.get_by_role("button", name="Acknowledge S3").click()
        page.fill("#token", token)
        page.keyboard.press("Enter")
        expect(page.locator("#caller")).to_contain_text(who)
        page.get_by_role("button", name="Acknowledge S3").click()
        if token == viewer:
            expect(page.locator("#note-send")).to_be_disabled()
            page.click("#note-cancel")
            page.get_by_role("button", name="Sign out").click()
    expect(page.locator("#note-operator")).not_to_be_editable()
    page.click("#note-send")
    expect(alarms(page, "standing")).to_contain_text("Acknowledged by Night shift")


@pytest.mark.parametrize(("lost", "statuses"), [("users-2", [401, 200]), ("users-4", [401, 401])])
def test_a_note_that_was_given_up_brings_no_revoked_token_back(cluster, lost, statuses):
    eve, bob = add(cluster, "Eve", "administrator"), add(cluster, "Bob", "viewer")
    add(cluster, "Ann", "viewer")
    Remote(cluster.urls[0], TOKEN).revoke_user("Eve")
    cluster.stop_all()
    (note,) = (each for each in cluster.notes if each.id == lost)
    gap = structs.replace(note, body=b"", id=f"lost-{note.number}")
    cluster.notes[note.number] = placeholder(gap, note.digest)
    cluster.start(0)
    assert [ask(cluster.urls[0], "me", each).status_code for each in (eve, bob)] == statuses
    assert ask(cluster.urls[0], "me", add(cluster, "Eve", "viewer")).status_code == 200


def test_users_can_be_revoked_after_a_backup_has_brought_back_lists_that_were_given_up(cluster):
    old = [add(cluster, name, "viewer") for name in ("Ann", "Bob", "Cy")]
    cluster.stop_all()
    lost = [each for each in cluster.notes if each.id in ("users-2", "users-3")]
    for note in lost:
        gap = structs.replace(note, body=b"", id=f"lost-{note.number}")
        cluster.notes[note.number] = placeholder(gap, note.digest)
    cluster.start(0)
    new = add(cluster, "Bob", "administrator")
    cluster.stop_all()
    for note in lost:
        cluster.notes[note.number] = note
    cluster.start(0)
    assert ask(cluster.urls[0], "me", new).status_code == 200
    assert ask(cluster.urls[0], "users/revoke", TOKEN, {"name": "Bob"}).status_code == 200
    assert {ask(cluster.urls[0], "me", each).status_code for each in (*old, new)} == {401}
    assert ask(cluster.urls[0], "me", add(cluster, "Cy", "viewer")).status_code == 200


@pytest.mark.parametrize("before", [0, 1, 2])
def test_of_the_users_that_0_4_0_saved_only_those_from_before_a_loss_lapse(cluster, before):
    cluster.stop_all()
    accounts, tokens, sizes = [], [], [cluster.tip.size]
    for change, name in enumerate(("Ann", "Bob"), 1):
        user, secret = User(name, "operator", "2027-01-01T00:00:00Z", ""), str(change) * 48
        accounts.append(Account(user, change, digest_of(secret)))
        tokens.append(token_of(change, secret))
        cluster.save_note(msgpack.encode(["users", change, accounts]), f"users-{change}")
        sizes.append(cluster.tip.size)
    cluster.last_loss, cluster.kept = 7, sizes[before]
    cluster.start(0)

    def statuses():
        return [ask(cluster.urls[0], "me", each).status_code for each in tokens]

    assert statuses() == [401] * before + [200] * (2 - before)
    add(cluster, "Cy", "viewer")
    assert statuses() == [401] * before + [200] * (2 - before)
    cluster.last_loss, cluster.kept = 8, cluster.tip.size
    assert statuses() == [401, 401]


def test_a_backup_that_has_not_caught_up_takes_no_users_token_and_keeps_an_event_source_asking(cluster):
    token, url = add(cluster, "Wall display", "viewer"), cluster.urls[1]
    cluster.stop(1)
    cluster.backends[1].serving, cluster.backends[1].last_loss = False, lambda: None
    cluster.start(1)
    assert [ask(url, path, token).status_code for path in ("status", "stream")] == [503, 503]
    stream = ask(url, "stream", token, Accept="text/event-stream")
    assert (stream.status_code, stream.text) == (200, "retry: 1000\n\n: not caught up\n\n")


def test_a_revocation_that_changed_nothing_ends_no_later_token_when_it_is_repeated(cluster):
    add(cluster, "Night shift", "operator")
    Remote(cluster.urls[0], TOKEN).revoke_user("Night shift")
    request = cluster.urls[0], "users/revoke", TOKEN, {"name": "Night shift"}
    first = ask(*request, **{"Idempotency-Key": "one"}).json()
    token = add(cluster, "Night shift", "operator")
    assert ask(*request, **{"Idempotency-Key": "one"}).json() == first
    assert ask(*request[:3], {"name": "Day shift"}, **{"Idempotency-Key": "one"}).status_code == 422
    assert ask(cluster.urls[1], "me", token).status_code == 200


def test_a_repeated_addition_revives_no_revoked_user_after_the_clusters_token_has_changed(cluster):
    body, key = {"name": "Leaver", "role": "operator"}, {"Idempotency-Key": "one"}
    ask(cluster.urls[0], "users", TOKEN, body, **key).raise_for_status()
    Remote(cluster.urls[0], TOKEN).revoke_user("Leaver")
    cluster.stop(1)
    cluster.options[1] = replace(cluster.options[1], token=TOKEN.upper())
    cluster.start(1)
    assert ask(cluster.urls[1], "users", TOKEN.upper(), body, **key).status_code == 409
    assert [bool(each.revoked) for each in Remote(cluster.urls[0], TOKEN).users()] == [True]


def test_a_shelving_that_an_early_release_saved_in_rounds_is_known_when_it_is_repeated(cluster):
    (alarm,) = eventually(lambda: ask(cluster.urls[0], "alarms", TOKEN).json().get("alarms"))
    cluster.save_note(encode_note(Act(nonce_for("one"), (alarm["id"],), "me", "", rounds=121)))
    for seconds, status in (3601, 200), (3600, 422):
        body = {"alarms": [alarm["id"]], "seconds": seconds, "operator": "me"}
        answer = ask(cluster.urls[0], "alarms/shelve", TOKEN, body, **{"Idempotency-Key": "one"})
        assert answer.status_code == status


def test_a_revoked_token_reads_nothing_at_a_station_that_hears_another_but_cannot_store_that(cluster):
    a, b = PeerClocks("b"), PeerClocks("a")
    a.revocations, b.revocations = (backend.revocations for backend in cluster.backends)
    a._send, b._send = lambda _, sample: b.receive("a", sample), lambda _, sample: a.receive("b", sample)
    ended, valid = add(cluster, "Contractor", "viewer"), add(cluster, "Engineer", "viewer")
    cluster.backends[1].frozen = cluster.tip
    Remote(cluster.urls[0], TOKEN).revoke_user("Contractor")
    eventually(lambda: b.ask("a") or ask(cluster.urls[1], "site", ended).status_code == 401)
    assert ask(cluster.urls[1], "site", valid).is_success


def test_a_revoked_token_reads_only_what_is_marked_as_stale_at_a_station_that_is_cut_off(cluster):
    token = add(cluster, "Contractor", "viewer")
    cluster.backends[1].frozen = cluster.tip
    Remote(cluster.urls[0], TOKEN).revoke_user("Contractor")
    answer = ask(cluster.urls[1], "site", token)
    assert not answer.is_success or answer.headers["Oddspan-Stale"] == "true"


def test_a_station_that_stops_while_it_waits_to_learn_of_a_token_answers_503(cluster, monkeypatch):
    async def most_saved():
        asked.set()
        await asyncio.sleep(3600)

    asked, cut_off = threading.Event(), cluster.backends[1]
    monkeypatch.setattr(service, "CATCH_UP_S", 3600)
    cut_off.frozen, cut_off.most_saved = cluster.tip, most_saved
    token = add(cluster, "Engineer", "viewer")
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(ask, cluster.urls[1], "site", token)
        assert asked.wait(60)
        cluster.stop(1)
        assert answer.result().status_code == 503


def test_a_revoked_token_reads_nothing_at_a_station_that_has_been_cut_off_for_a_day(cluster, monkeypatch):
    token = add(cluster, "Contractor", "viewer")
    cluster.backends[1].frozen = cluster.tip
    Remote(cluster.urls[0], TOKEN).revoke_user("Contractor")
    ask(cluster.urls[1], "site", token)
    set_clock(monkeypatch, service.wall_s() + 86_400)
    answer = ask(cluster.urls[1], "site", token)
    assert not answer.is_success


def test_after_an_hour_s_cut_users_get_only_the_alarms_until_the_station_is_back(cluster, monkeypatch):
    token, url = add(cluster, "Engineer", "viewer"), cluster.urls[1]
    assert ask(url, "rounds", token).is_success
    cluster.backends[1].frozen = cluster.tip
    cut_s = service.wall_s()
    for minutes, rounds, alarms_ in (55, 200, 200), (65, 503, 200), (24 * 60 + 5, 503, 503):
        set_clock(monkeypatch, cut_s + 60 * minutes)
        assert [ask(url, path, token).status_code for path in ("rounds/0", "alarms")] == [rounds, alarms_]
    assert ask(url, "rounds/0", TOKEN).is_success
    cluster.backends[1].frozen = None
    assert ask(url, "rounds/0", token).is_success


def test_a_cut_off_station_s_dashboard_shows_the_alarms_for_a_day_and_then_asks_for_a_token(
    cluster, visit, monkeypatch
):
    token, url = add(cluster, "Engineer", "viewer"), cluster.urls[1]
    eventually(lambda: ask(url, "alarms", token).json().get("alarms"))
    cluster.backends[1].frozen = cluster.tip
    cluster.stop(0)
    monkeypatch.setattr(service, "CATCH_UP_S", 0.1)
    set_clock(monkeypatch, service.wall_s() + 7200)
    page = visit(url)
    page.fill("#token", token)
    page.keyboard.press("Enter")
    expect(alarms(page, "new")).to_contain_text("S3")
    set_clock(monkeypatch, service.wall_s() + 86_400)
    expect(page.locator("#caller")).to_contain_text("Sign in")
    page.fill("#token", TOKEN)
    page.keyboard.press("Enter")
    expect(page.locator("#caller")).to_have_text("Sign out")
