# A restore during the upgrade gave readings an old zero

**Found by** a model testing the upgrade.

**How it showed.** The stations were restored before the upgraded feed had first run. A replaced gauge's readings were judged by its predecessor's zero and raised an alarm, although the lost revision had been saved again.

**Cause.** A spool of 0.4.0 does not say under which revision its rounds were judged. The feed asked the log, which had lost them.

**Fix.** At its first start, the feed reads the revisions that 0.4.0 kept in its folder. The last one counts from the time at which that file was written.

**Cost.** That file dates only the last revision. If several were lost, or the folder was copied without its times, earlier lost rounds go by the restored site.

**Test.** `test_a_zero_is_awaited_though_it_was_lost_before_the_upgraded_feed_first_ran`.

**Still open.** Those earlier rounds get wrong values, even if every lost revision is saved again. No fix was tried. One could hold the readings of each sensor whose zero differs among
the undated revisions. `test_the_earlier_of_two_zeros_counts_though_both_were_lost_before_the_upgraded_feed_ran` is expected to fail.
