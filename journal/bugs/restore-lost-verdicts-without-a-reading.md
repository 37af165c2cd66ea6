# A restore lost the verdicts on records without a reading

**Found by** the model that fixed the feed, by reading.

**How it showed.** After a restore, failed gauges were `unreached` where they had been `no_reading`, or their round was `refused`.

**Cause.** The feed judged a round again only if the log covered other readings than the spool.

**Fix.** The spool notes each such verdict, and judges its round again unless the log has it.

**Cost.** A row for each, for as long as its records are kept.

**Test.** `test_a_restore_brings_back_a_verdict_on_records_without_a_reading`.
