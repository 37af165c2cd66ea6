"""When a station counts its users' tokens as checked."""

import asyncio
from types import SimpleNamespace

import pytest

from harness.known import known_issue, symptom
from harness.log.stations import idle
from oddspan.api.revocations import Revocations
from oddspan.api.users import Accounts
from oddspan.station.peer_clocks import PeerClocks
from oddspan.web import tokens
from oddspan.web.tokens import FILE, TokenLease

NOW_S = 1_800_000_000


def lease_after_a_start(folder, stations, told_by="", is_proposed=False, now_s=NOW_S, saving=False):
    """Of station a, which has asked the others at `NOW_S`."""
    told = dict.fromkeys(told_by, NOW_S)
    backend = SimpleNamespace(
        status=lambda: SimpleNamespace(name="a", stations=tuple(stations), saving=saving),
        revocations=Revocations(1, answered_s=told, told_s=told),
        is_proposed=lambda note_id: is_proposed,
    )
    users = SimpleNamespace(last_known=lambda: asyncio.sleep(0, Accounts()))
    lease = TokenLease(backend, users, folder, lambda: now_s)

    async def begin():
        for part in lease._renew, lease._remember:
            with pytest.raises(InterruptedError):
                await part()

    asyncio.run(begin())
    return lease


@pytest.fixture(autouse=True)
def one_pass(monkeypatch):
    async def sleep(seconds):
        raise InterruptedError

    monkeypatch.setattr(tokens, "asyncio", SimpleNamespace(sleep=sleep, to_thread=asyncio.to_thread))


@pytest.mark.parametrize(
    ("stations", "told_by", "is_checked"),
    [
        ("abc", "", False),
        ("abc", "b", True),
        ("abc", "d", False),
        ("ab", "", True),
        ("bcd", "b", False),
        ("bcd", "bd", True),
        ("", "b", False),
    ],
)
def test_all_members_but_one_must_have_told_which_tokens_have_ended(tmp_path, stations, told_by, is_checked):
    assert lease_after_a_start(tmp_path, stations, told_by).covers("/api/rounds") == is_checked


def test_a_change_of_users_that_may_be_saved_elsewhere_leaves_the_tokens_unchecked(tmp_path):
    assert not lease_after_a_start(tmp_path, "ab", is_proposed=True).covers("/api/rounds")
    stations = idle("ab")
    node = stations.machines["b"].replica_node
    stations.submit("a", "users")
    assert stations.run_until(lambda: node.is_proposed("users"), 2) is not None
    assert not node.is_proposed("other") and not stations.status("b").notes


def test_a_restart_neither_ends_the_lease_nor_renews_it(tmp_path):
    lease_after_a_start(tmp_path, "abc", "b")
    for later_s, is_covered in (3000, True), (4000, False), (-4000, False):
        lease = lease_after_a_start(tmp_path, "abc", now_s=NOW_S + later_s)
        assert lease.covers("/api/rounds") == is_covered
    (tmp_path / FILE).write_text("damaged")
    assert not lease_after_a_start(tmp_path, "abc").covers("/api/status")


@pytest.mark.parametrize(("changes", "told_by"), [(None, set()), (0, {"b"}), (3, {"b"})])
def test_a_station_that_does_not_know_its_users_vouches_for_no_token(changes, told_by):
    a, b = PeerClocks("b"), PeerClocks("a")
    a._send, b._send = lambda _, sample: b.receive("a", sample), lambda _, sample: a.receive("b", sample)
    b.revocations.changes = changes
    a.ask("b")
    assert a.revocations.told_s.keys() == told_by and a.revocations.answered_s.keys() == {"b"}


def test_neither_a_status_nor_an_answer_from_before_a_suspension_renews_the_lease(tmp_path):
    later_s = NOW_S + 3 * 86_400
    assert not lease_after_a_start(tmp_path, "abc", "bc", now_s=later_s, saving=True).covers("/api/alarms")
    a, b, answers = PeerClocks("b"), PeerClocks("a"), []
    a._send, b._send = lambda _, sample: b.receive("a", sample), lambda _, sample: answers.append(sample)
    a.revocations.wall_s, b.revocations.changes = lambda: NOW_S, 1
    a.ask("b")
    a.revocations.wall_s = lambda: later_s
    a.receive("b", *answers)
    assert a.revocations.told_s == {"b": NOW_S}


@known_issue("one of two stations needs nobody's word, though a new disk may have taken its place")
def test_one_of_two_stations_that_has_been_cut_off_for_a_month_takes_no_user_s_token(tmp_path):
    """It cannot tell whether it has been replaced, and the token revoked without it."""
    assert lease_after_a_start(tmp_path, "ab", "b").covers("/api/rounds")
    lease = lease_after_a_start(tmp_path, "ab", now_s=NOW_S + 30 * 86_400)
    with symptom():
        assert not lease.covers("/api/rounds")


@known_issue("a folder of 0.5.0 has no lease, and a station of 0.5.0 vouches for no token")
def test_a_station_that_is_upgraded_as_the_third_dies_still_shows_users_the_alarms(tmp_path):
    lease = lease_after_a_start(tmp_path, "abc")
    lease._backend.revocations.answered_s = {"b": NOW_S}
    with symptom():
        assert lease.covers("/api/alarms")
