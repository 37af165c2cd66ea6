# A few records with jitter can get another interval than their logger's

**Found by.** A model reviewing the journal.

**How it showed.** With a jitter of a tenth of the interval, 68 of 200 files of three records 600 s apart got another interval, such as 540
s. So did 11 of 200 with six records, and 4 of 200 with twelve. Up to four records 60 s apart keep rounds of 30 s. The rounds' times are
then off by the difference.

**Cause.** The roundest interval that keeps step with the records is taken unasked. Records at 0, 556 and 1,128 s fit 540 s as well as 600
s.

**Fix.** Open. `interval_seconds` settles it. The fix to try is a question whenever two round figures fit.

**Cost.** None.

**Test.** `test_a_few_records_with_jitter_get_their_loggers_interval_or_a_question`, as a known issue.

**Attempts that failed.** None was made.
