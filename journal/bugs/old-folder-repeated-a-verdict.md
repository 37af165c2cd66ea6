# An old feed folder repeated a verdict after a restore

**Found by** the feed's generator, on one of 2,000 fresh seeds.

**How it showed.** On seed 3501905, the stations were restored, and the feed judged the lost rounds again. Its folder was then replaced by an older copy. It saved a late verdict that covered just the readings which its round had.

**Cause.** The log did not say which sensors a verdict had heard without a reading. The old copy inferred that, and trusted its own memory of the rounds that it had made. But those had been made anew, with more records.

**Fix.** The leader tells those sensors with each entry, and both inferences are gone.

**Cost.** A field on the wire, and a table that is filled while the log is read.

**Test.** `test_an_old_folder_repeats_no_verdict_after_a_restore`.
