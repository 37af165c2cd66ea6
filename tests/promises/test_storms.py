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


def misdate_a_round(record):
    record.rounds[-1]["time"] = record.rounds[0]["time"]


def break_the_chain(record):
    record.rounds[1]["previous"] = ""


def raise_no_late_alarm(record):
    record.events = [event for event in record.events if not event.get("late")]


def deliver_nothing(record):
    record.history.events["delivery"].clear()


DOCTORS = {
    misstate_a_distance: "true",
    lose_the_late_verdicts: "kept",
    serve_a_round_as_late_too: "kept",
    make_up_a_round: "took place",
    misdate_a_round: "time",
    break_the_chain: "one log",
    raise_no_late_alarm: "alarms",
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
