# A second record for a round that the spool had forgotten passed for a repeat

**Found by** the model that fixed the feed, by reading.

**How it showed.** A logger's clock was set back by more than the spool reaches, which is 15 hours for 6,000 sensors, or to before a new folder.
Its records then fell on readings that the log covers. They were not judged, and nothing warned.

**Cause.** Of such a round the spool knows which readings were covered, but not their values.

**Fix.** A reading that comes behind a later one of its sensor, in the place of a forgotten one, is compared with the value that the log saved. If any differs, the round gets a late verdict.
It must differ both under the round's baselines and under those of the revision that the saved verdict names.

**An option that lost.** Comparing every such reading would have a new folder ask for its files' whole history, and judge again each round whose nearest temperature had come too late.

**Still open.** The feed can ask only for a round's own values. If that verdict has none of the logger's, because they came late or `save_values` is off, the record passes for a repeat, with a warning.
Stations cannot look up late verdicts by their time. A checksum of each reading in the spool would need no station, but would grow by 6 GB a year for 6,000 sensors.
Nor are a new folder's first records compared, if the clock was set back before them. `test_a_second_record_for_a_forgotten_late_verdict_is_judged` is expected to fail.

**Cost.** A file that comes again makes the feed read its forgotten rounds from the log, up to 64 at a time. Other late verdicts wait for that, but rounds do not.

**Tests.** `test_a_second_record_for_a_round_whose_values_are_forgotten_is_judged`, `test_a_file_that_comes_again_gives_no_verdict_on_forgotten_rounds`.
