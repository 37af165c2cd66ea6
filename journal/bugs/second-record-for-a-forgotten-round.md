# Open: a second record for a round that the spool has forgotten passes for a repeat

**Found by** the model that fixed the feed, by reading.

**How it shows.** A logger's clock is set back by more than the spool reaches, which is 15 hours for 6,000 sensors and over a year for eight. Or it is set back to before a new folder.
Its records then fall on readings that the log covers. They are not judged, and nothing warns.

**Cause.** Of such a round the spool knows which readings were covered, but not their values. A file that is read again must give no verdicts.

**Why it is open.** The feed could ask the log for each such round and compare. But a new folder reads its files' whole history, and any doubt about an old round's baseline would then give
false late verdicts by the thousand. That was reasoned out and not built.

**Test.** `test_a_second_record_for_a_round_whose_values_are_forgotten_is_judged` is expected to fail.
