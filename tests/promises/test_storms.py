"""The check with real gateways, on real processes, and its rules on doctored copies of that record."""

from harness.promises import storms, takings


def misstate_a_distance(record):
    record.late[0]["channels"]["strain"]["top"][0]["distance"] += 1


def lose_the_late_verdicts(record):
    record.late.clear()


def serve_a_round_as_late_too(record):
    record.late.append(record.rounds[-1])


def make_up_a_round(record):
    record.rounds[-1]["tick"] += 1000


def call_the_partition_an_upgrade(record):
    record.faults[-1]["lossless"] = True


def misdate_a_round(record):
    record.rounds[-1]["time"] = record.rounds[0]["time"]


def break_the_chain(record):
    record.rounds[1]["previous"] = ""


def raise_no_late_alarm(record):
    record.events = [event for event in record.events if not event.get("late")]


def _end_a_listed_sensors_alarm(record, change):
    round = next(each for each in record.rounds if each["channels"]["strain"]["threshold"])
    event = {"alarm": "new", "round": round["round"], "reading": round["channels"]["strain"]["threshold"][0]}
    for each in "raised", change:
        record.events.append(event | {"number": len(record.events) + 1, "change": each})


def reset_too_soon(record):
    _end_a_listed_sensors_alarm(record, "reset")


def clear_without_a_reset(record):
    _end_a_listed_sensors_alarm(record, "cleared")


def deliver_nothing(record):
    record.history.events["delivery"].clear()


DOCTORS = {
    misstate_a_distance: "true",
    lose_the_late_verdicts: "kept",
    serve_a_round_as_late_too: "kept",
    make_up_a_round: "took place",
    call_the_partition_an_upgrade: "lossless",
    misdate_a_round: "time",
    break_the_chain: "one log",
    raise_no_late_alarm: "alarms",
    reset_too_soon: "reset",
    clear_without_a_reset: "reset",
    deliver_nothing: "webhook",
}


def test_a_gateway_that_restarts_behind_a_partition_loses_no_verdict_and_no_alarm(
    tmp_path, monkeypatch, pytestconfig
):
    monkeypatch.chdir(pytestconfig.rootpath)
    out = tmp_path / "out"
    assert storms.play(storms.parse(["two_clocks", "--clients", "1", "--out", str(out)])) == []
    assert takings.judge(takings.Record(out)) == {}

    for doctor, promise in DOCTORS.items():
        doctor(record := takings.Record(out))
        assert promise in takings.judge(record), doctor.__name__
