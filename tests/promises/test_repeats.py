"""How many deliveries the checker lets come again."""

from types import SimpleNamespace

import pytest

from harness.promises.webhook import MOST_REPEATS, _repeats

CUT_OFF = "station a cannot save rounds"


def delivery(sequence, change, number, reason=CUT_OFF):
    return {
        "accepted": True,
        "body": {
            "sequence": sequence,
            "changes": [{"change": change, "round": number, "alarm": "a", "reason": reason}],
        },
    }


@pytest.mark.parametrize(
    ("notice", "number", "breaches"), [("not_saving", 4, 0), ("not_saving", 5, 1), ("saving_again", 4, 1)]
)
def test_only_a_backlog_from_before_a_standstill_may_all_come_again(notice, number, breaches):
    backlog = [delivery(1 + n, "acknowledged", number) for n in range(MOST_REPEATS + 1)]
    history = SimpleNamespace(events={"delivery": [delivery(0, notice, 5), *backlog, *backlog]})
    assert len(list(_repeats(history))) == breaches


@pytest.mark.parametrize(("reason", "copies"), [("there are no rounds to save", 2), (CUT_OFF, 3)])
def test_each_station_that_cannot_save_excuses_one_copy(reason, copies):
    backlog = [delivery(1 + n, "acknowledged", 4) for n in range(MOST_REPEATS + 1)]
    deliveries = [delivery(0, "not_saving", 5, reason), *backlog * copies]
    assert len(list(_repeats(SimpleNamespace(events={"delivery": deliveries})))) == 1
