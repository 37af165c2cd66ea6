# A few records with jitter got another interval than their logger's

**Found by.** A model reviewing the journal.

**How it showed.** Records at 0, 556 and 1,128 s, from a logger of 600 s, got rounds of 540 s without a question.

**Cause.** The roundest interval that kept step with the records was taken, though another fitted as well. So was any gap that most
records happened to share.

**Fix.** The user is asked if another figure, at least as round, is within the jitter's reach. That reach is three times the jitter that
the gaps show, and at least a quarter of an interval that does not divide an hour. No file gets another interval than before.

| 900 files each, of 45 to 3,600 s | wrong before | wrong now | asked now |
|---|---|---|---|
| No jitter, 3 to 40 records | 0 | 0 | 0 |
| 2% of jitter, 3 records | 13 | 11 | 54 |
| 2%, 6 records | 41 | 3 | 65 |
| 10%, 3 records | 172 | 4 | 304 |
| 10%, 6 records | 128 | 0 | 362 |
| 10%, 12 records | 55 | 1 | 210 |
| 10%, 40 records | 0 | 0 | 0 |

Up to four records that are at most 120 s apart still keep `round_seconds`, as they may have missed some. The table does not count those as wrong.
But three or four with exactly equal gaps have no jitter, so they keep their own interval unless it is near a whole number of rounds.

**Cost.** Some short, uneven files that were read rightly now need `interval_seconds`.

**Still open.** Two records, or a few whose gaps happen to agree, are the same file as a steadier logger of another interval writes.
Only a question about every short file would find those, and that would refuse clean ones.

**Test.** `test_a_few_records_with_jitter_get_their_loggers_interval_or_a_question`,
`test_a_few_steady_records_between_the_rounds_keep_their_own_times`, and as a known issue
`test_three_records_whose_jitter_suits_another_interval_get_their_own_or_a_question`.

**Attempts that failed.** Giving up to four records their own interval where that is no multiple of the round. It mended clean records of
45 s, but gave uneven ones 40 or 44 s, and changed how files that load today are read.
