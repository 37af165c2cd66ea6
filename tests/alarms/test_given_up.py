"""Events keep their numbers, and alarms their ids, when a damaged record is given up."""

from contextlib import closing, suppress

import pytest
from msgspec import structs

from harness.log.stores import execute
from harness.web.fake import START, Log, decide, indexed, save_findings, slight
from harness.web.helpers import small_site
from oddspan.alarms.notes import Act, EndWorks, Pin, PlanWorks, encode_note
from oddspan.errors import UserError
from oddspan.exports.stored import StoreSource
from oddspan.log.decision import refused
from oddspan.log.record import Identity, LogHead, placeholder
from oddspan.log.replica import State
from oddspan.log.salvage import LOST
from oddspan.log.store import Store, Write


def give_up_round(log, number):
    entry = log.entries[number]
    log.entries[number] = placeholder(
        structs.replace(entry, body=refused(number, LOST).encode()), entry.digest
    )


def give_up_note(log, number):
    note, earliest = log.notes[number], log.notes[number - 1].rounds_before if number else 0
    lost = structs.replace(note, body=b"", id=f"lost-{number}", rounds_before=earliest)
    log.notes[number] = placeholder(lost, note.digest)


def changes(index):
    return [(each.number, each.event.change, each.event.alarm.id) for each in index.events(0, 99)]


@pytest.fixture
def log(tmp_path):
    """S7 rises in round 2, and is acknowledged and pinned. S9 rises in round 5. Both are then mended."""
    log = Log(small_site(tmp_path))
    log.save(outliers=slight(7), times=3)
    save_findings(log)
    for action in Act(b"1", ("outlier-7-2",), "day shift", ""), Pin(b"2", 7, True, "day shift", ""):
        log.save_note(encode_note(action))
        save_findings(log)
    for outliers, times in (slight(7, 9), 3), ([], 10):
        log.save(outliers=outliers, times=times)
        save_findings(log)
    return log


@pytest.mark.parametrize(
    ("give_up", "number"),
    [*((give_up_round, number) for number in (1, 2, 5, 9, 15)), *((give_up_note, n) for n in range(7))],
)
def test_events_stay_and_go_on_whichever_record_is_given_up(log, give_up, number):
    before = indexed(log).events(0, 99)
    give_up(log, number)
    assert indexed(log).events(0, 99) == save_findings(log).events(0, 99) == before
    log.save(outliers=[11], times=3)
    log.save_note(encode_note(Act(b"3", ("outlier-7-2",), "day shift", "", reset=True)))
    index = save_findings(log)
    assert changes(index)[5:] == [
        (6, "raised", "outlier-11-18"),
        (7, "reset", "outlier-7-2"),
        (8, "cleared", "outlier-7-2"),
    ]
    assert (list(index.pins()), changes(indexed(log))) == ([7], changes(index))


def test_an_event_that_is_given_up_with_its_round_leaves_a_gap_and_moves_no_other(log):
    before = changes(indexed(log))
    give_up_round(log, 1)
    give_up_note(log, 0)
    index = save_findings(log)
    assert changes(index) == before[1:]
    assert [(each.id, each.state) for each in index.open_alarms()] == [
        ("outlier-7-2", "standing"),
        ("outlier-9-5", "new"),
    ]


def test_a_damaged_round_does_not_stop_the_export_of_another_period(tmp_path):
    site, start_s = small_site(tmp_path), int(START.timestamp())
    identity = Identity("log", start_s, site.fingerprint, ("a", "b"))
    tip, entries = LogHead.origin(identity), []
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


def test_works_keep_their_ids_when_earlier_ones_are_given_up(log):
    places = []
    for sensor in range(4):
        places.append(log.tip.notes)
        log.save_note(
            encode_note(
                PlanWorks(b"w%d" % sensor, [(sensor, sensor + 1)], None, None, None, 10**8, 0, "", "")
            )
        )
        save_findings(log)
    log.save_note(encode_note(EndWorks(b"end", 3, "", "")))
    save_findings(log)
    for number in places[1], places[1] + 1:
        give_up_note(log, number)
    log.save()
    index = save_findings(log)
    assert {each.id: each.booking.sensors[0][0] for each in index.works(0, 9)} == {1: 0, 3: 2, 4: 3}
    assert [*index.tracker.schedule.bookings] == [1, 4]


def test_an_alarm_whose_events_and_action_are_given_up_rises_again_from_its_sound_rounds(tmp_path):
    log = Log(small_site(tmp_path))
    log.save(outliers=[7], times=3)
    save_findings(log)
    log.save_note(encode_note(Act(b"1", ("outlier-7-2",), "day shift", "")))
    save_findings(log)
    lost = range(log.tip.notes)
    log.save(times=2)
    log.save_note(encode_note(Pin(b"2", 9, True, "day shift", "")))
    save_findings(log)
    for number in lost:
        give_up_note(log, number)
    log.save()
    index = save_findings(log)
    assert [(each.id, each.state) for each in index.open_alarms()] == [("outlier-7-2", "new")]
    assert changes(indexed(log)) == changes(index)


@pytest.mark.parametrize("rounds", [None, 40])
def test_an_alarm_is_listed_though_the_action_that_its_later_events_name_is_given_up(tmp_path, rounds):
    log = Log(small_site(tmp_path))
    log.save(outliers=slight(7), times=3)
    save_findings(log)
    first = log.tip.notes
    log.save_note(encode_note(Act(b"1", ("outlier-7-2",), "day shift", "", rounds=rounds)))
    save_findings(log)
    lost = range(first, log.tip.notes)
    log.save(times=12)
    (before,) = save_findings(log).listed(None, 0, 9)
    for number in lost:
        give_up_note(log, number)
    (after,) = save_findings(log).listed(None, 0, 9)
    was, action = (each.shelved or each.acknowledged for each in (before, after))
    assert (after.alarm.state, action.change, action.shelf) == (before.alarm.state, was.change, was.shelf)
    assert action.operator == "" and "given up" in action.comment
    log.save(times=40)
    index = save_findings(log)
    assert len(index.listed(None, 0, 9)) == 1 and changes(indexed(log)) == changes(index)
