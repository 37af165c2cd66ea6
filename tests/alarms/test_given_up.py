"""What is known to go wrong around a damaged round."""

from contextlib import closing, suppress

import pytest
from msgspec import structs

from harness.known import known_issue
from harness.sites import write_site
from harness.web.fake import START, Log, as_watched, decide, decide_exactly
from harness.web.helpers import small_site
from oddspan.alarms.index import AlarmIndex
from oddspan.alarms.notes import Act, encode_note
from oddspan.errors import UserError
from oddspan.log.decision import refused
from oddspan.log.record import Identity, Tip
from oddspan.log.replica import State
from oddspan.log.salvage import LOST
from oddspan.log.store import Store, Write
from oddspan.web.stored import StoreSource
from tests.alarms.test_proof import SLACK, bridge
from tests.log.test_store import execute


@known_issue("alarms are worked out again without a round that was given up")
def test_an_alarm_keeps_its_id_when_one_of_its_rounds_is_given_up(tmp_path):
    site = small_site(tmp_path)

    def events(given_up):
        log = Log(site)
        for number in range(12):
            log.save(outliers=[7], status="refused" if number == given_up else None)
        with closing(AlarmIndex(tmp_path / f"{given_up}.sqlite", lambda: log.history)) as index:
            index.take(log.entries, log.notes)
            return index.events(0, 99)

    assert events(given_up=1) == events(given_up=None)


def test_no_rule_could_keep_the_ids_as_logs_with_other_alarms_differ_only_in_the_lost_round(tmp_path):
    site, logs, raised = small_site(tmp_path), [], []
    for quiet in None, 1:
        logs.append(log := Log(site))
        for number in range(12):
            log.save(outliers=[7] * (number != quiet))
        with closing(AlarmIndex(None, lambda: logs[0].history)) as index:
            index.take(log.entries, log.notes)
            raised += (str(each.rise.alarm) for each in index.events(0, 99))
    pairs = zip(logs[0].entries, logs[1].entries, strict=True)
    assert [one.round for one, other in pairs if one.body != other.body] == [1]
    assert raised == ["outlier-7-2", "outlier-7-4"]


@pytest.mark.parametrize("given_up", [None, 6])
def test_a_reset_finds_its_alarm_under_another_id(tmp_path, given_up):
    rows = bridge(45)
    rows[5:, SLACK], rows[12:, SLACK] = 4000, 1550
    links = [(sensor, rows.shape[1]) for sensor in range(rows.shape[1])]
    log = Log(site := write_site(tmp_path, rows[:1], links, channels={"strain": {"k": 5, "threshold": 200}}))
    for number, row in enumerate(rows):
        decision = as_watched(site, decide_exactly(site, number, row), row, [SLACK])
        log.save(refused(number, LOST) if number == given_up else decision)
        if number == 30:
            log.save_note(encode_note(Act(b"1", (f"outlier-{SLACK}-7",), "day shift", "", reset=True)))
    with closing(AlarmIndex(None, lambda: log.history)) as index:
        index.take(log.entries, log.notes)
        assert [each.change for each in index.events(0, 99)[-3:]] == ["hidden", "reset", "cleared"]


def test_a_damaged_round_does_not_stop_the_export_of_another_period(tmp_path):
    site, start_s = small_site(tmp_path), int(START.timestamp())
    identity = Identity("log", start_s, site.fingerprint, ("a", "b"))
    tip, entries = Tip.origin(identity), []
    for number in range(12):
        decision = structs.replace(decide(site, number), time_ms=1000 * (start_s + 30 * number))
        entries.append(tip.next_round(decision.encode()))
        tip = tip.after(entries[-1:])
    with closing(Store(tmp_path / "a")) as store:
        store.open()
        store.write(Write(identity, State(saved=tip), entries))

    def period():
        return StoreSource(tmp_path / "a", site).period(1000 * (start_s + 270), 1000 * (start_s + 999))

    sound, found = period(), None
    execute(tmp_path / "a", "UPDATE rounds SET body = x'00' WHERE number = 1")
    with suppress(UserError):
        found = period()
    assert found == sound
