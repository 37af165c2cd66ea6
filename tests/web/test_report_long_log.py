"""A report on a short period reads little of a long log, and says the same as one that reads it all."""

import shutil
from contextlib import closing
from datetime import timedelta
from unittest.mock import patch

import numpy as np
import pytest
from msgspec import structs

import oddspan
from harness.overloads import limited_site, save_readings
from harness.processes import oddspan as command
from harness.web.fake import START, Log, decide, indexed, save_findings, served
from harness.web.helpers import small_site
from oddspan.alarms.notes import Act, encode_note
from oddspan.exceedances.register import FILE
from oddspan.exports.stored import StoreSource
from oddspan.history import snapshot
from oddspan.log.reader import StoreReader
from oddspan.log.record import Identity, LogHead
from oddspan.log.replica import State
from oddspan.log.store import Store, Write
from oddspan.report.page import report

ROUNDS = 4200
PERIOD = START + timedelta(seconds=30 * 4100), START + timedelta(seconds=30 * 4150)


def write_store(folder, site, outlier, dated=True):
    """One alarm stands throughout, one is long over, one is acted on in the period, and one rises in it."""
    log, identity = Log(site), Identity("log", int(START.timestamp()), site.fingerprint, ("a", "b"))
    log.tip = LogHead.origin(identity)
    log.note_start()
    acts = {50: [("outlier-9-12", True)], 60: [("outlier-5-12", False)], 4120: [("outlier-5-12", True)]}
    for number in range(ROUNDS):
        outliers = [outlier] + [5, 9] * (10 <= number < 20) + [11] * (number >= 4110)
        time_ms = 1000 * (identity.start_s + 30 * number) if dated else None
        log.save(structs.replace(decide(site, number, outliers), time_ms=time_ms))
        for alarm, reset in acts.get(number, ()):
            log.save_note(encode_note(Act(b"%d" % number, (alarm,), "day shift", "Seen", reset=reset)))
        if number == 4130:
            folder.mkdir()
            indexed(log).save(folder / snapshot.FILE)
    save_findings(log)
    with closing(Store(folder)) as store:
        store.open()
        store.write(Write(identity, State(saved=log.tip), [*log.entries, *log.notes]))
    return folder


def page(folder, site):
    return report(oddspan.Results(folder, site=site.folder), *PERIOD)


def in_full(folder, site, scratch):
    bare = shutil.copytree(folder, scratch / "bare", ignore=shutil.ignore_patterns("derived.*"))
    events = StoreSource.events
    with patch.object(StoreSource, "events", lambda source, first_round, open_in: events(source)):
        return page(bare, site)


@pytest.mark.parametrize("dated", [True, False])
def test_a_backup_gives_the_same_report_without_reading_its_early_rounds_or_closed_alarms(tmp_path, dated):
    site = small_site(tmp_path)
    folder = write_store(tmp_path / "a", site, 7, dated)
    backup = tmp_path / "backup"
    assert command("backup", folder, backup).returncode == 0
    with (
        patch.object(StoreReader, "rounds", autospec=True, side_effect=StoreReader.rounds) as rounds,
        patch.object(
            StoreReader, "unchecked_times", autospec=True, side_effect=StoreReader.unchecked_times
        ) as times,
    ):
        quick = page(backup, site)
    assert sum(call.args[2] for call in rounds.call_args_list) < 1000
    assert min(call.args[1].start for call in times.call_args_list) >= 4095
    assert quick == in_full(folder, site, tmp_path) and all(f"S{n}" in quick for n in (5, 7, 11))
    events = oddspan.Results(backup, site=site.folder).events(open_in=4100)
    assert {each.alarm for each in events} == {"outlier-7-2", "outlier-5-12", "outlier-11-4112"}


@pytest.mark.parametrize("register", ["sound", "damaged", "absent"])
def test_a_backup_gives_its_exceedances_without_its_early_rounds_if_it_has_the_register(tmp_path, register):
    site, readings = limited_site(tmp_path, 8), np.zeros((1200, 8))
    readings[5:, 0], readings[100::100, 2] = 50, 90
    identity = Identity("log", int(START.timestamp()), site.fingerprint, ("a", "b"))
    with served(site, tmp_path) as log:
        log.tip = LogHead.origin(identity)
        save_readings(log, readings[:1150])
        oddspan.Results(log.urls[0]).exceedances()
        log.stop(0)
    save_readings(log, readings[1150:])
    with closing(Store(folder := log.options[0].folder)) as store:
        store.open()
        store.write(Write(identity, State(saved=log.tip), [*log.entries, *log.notes]))
    backup = tmp_path / "backup"
    assert command("backup", folder, backup).returncode == 0
    if register != "sound":
        (backup / FILE).unlink()
    if register == "damaged":
        (backup / FILE).write_text("Damaged" * 99)
    with patch.object(StoreReader, "rounds", autospec=True, side_effect=StoreReader.rounds) as rounds:
        found = oddspan.Results(backup, site=site.folder).exceedances()
    assert [each.round for each in found] == [5, *range(100, 1200, 100)]
    assert found[0].last_time == "2027-03-02T18:29:30Z"
    assert (sum(call.args[2] for call in rounds.call_args_list) < 100) == (register == "sound")


@pytest.mark.parametrize("fault", ["damaged", "of another log"])
def test_a_report_passes_over_a_derived_file_that_is_damaged_or_of_another_log(tmp_path, fault):
    site = small_site(tmp_path)
    folder = write_store(tmp_path / "a", site, 7)
    if fault == "damaged":
        (folder / snapshot.FILE).write_bytes((folder / snapshot.FILE).read_bytes().replace(b"-7-", b"-8-"))
    else:
        snapshot.copy(write_store(tmp_path / "b", site, 8), folder)
    assert page(folder, site) == in_full(folder, site, tmp_path)
