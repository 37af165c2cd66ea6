"""What is known to go wrong around a damaged round."""

from contextlib import closing, suppress

from msgspec import structs

from harness.known import known_issue
from harness.web.fake import START, Log, decide
from harness.web.helpers import small_site
from oddspan.alarms.index import AlarmIndex
from oddspan.errors import UserError
from oddspan.log.record import Identity, Tip
from oddspan.log.replica import State
from oddspan.log.store import Store, Write
from oddspan.web.stored import StoreSource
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
