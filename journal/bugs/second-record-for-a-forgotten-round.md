# A second record for a round that the spool had forgotten passed for a repeat

**Found by** the model that fixed the feed, by reading.

**How it showed.** A logger's clock was set back by more than the spool reaches, which is 15 hours for 6,000 sensors, or to before a new folder.
Its records then fell on readings that the log covers. They were not judged, and nothing warned.

**Cause.** Of such a round the spool knows which readings were covered, but not their values.

**Fix.** A reading that comes behind a later one of its sensor, in the place of a forgotten one, is compared with the value that the log saved. If any differs, the round gets a late verdict.
The spool keeps the digests of each round's late verdicts, so it can ask for their values too.

**An option that lost.** Comparing every such reading would have a new folder ask for its files' whole history, and judge again each round whose nearest temperature had come too late.

**Still open.** With `save_values` off, the log has only listed and watched values. A record that has none of those passes for a repeat, with a warning.
A checksum of each reading in the spool would tell, but would grow by 6 GB a year for 6,000 sensors, as much as the values that the site chose not to save.
Nor are a new folder's first records compared, if the clock was set back before them. `test_a_second_record_is_judged_though_the_first_one_s_value_was_never_saved` is expected to fail.

**Cost.** A file that comes again makes the feed read its forgotten rounds from the log, up to 64 at a time. Other late verdicts wait for that, but rounds do not. The spool keeps about 100 bytes for each late verdict.

**Tests.** `test_a_second_record_for_a_forgotten_late_verdict_is_judged`, `test_a_second_record_for_a_round_whose_values_are_forgotten_is_judged`, `test_a_file_that_comes_again_gives_no_verdict_on_forgotten_rounds`.
