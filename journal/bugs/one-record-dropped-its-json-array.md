# One record without a time dropped its whole JSON array

**Found by** a model testing the feed.

**How it showed.** 80 sound records were acknowledged and deleted.

**Cause.** One record's error ended the message, and an unfit message was not kept.

**Fix.** A message is split into records, and each unfit one is held by itself.

**Cost.** None is known.

**Test.** `test_a_fault_in_a_message_holds_only_its_own_record`.

**Attempts that failed.** None.
