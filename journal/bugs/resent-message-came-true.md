# A message that was dated ahead came true when it was sent again

**Found by** the model that fixed the feed, by reading.

**How it showed.** The repeat took a true record's round.

**Cause.** Only the records of files had [their digests](record-ahead-came-true-in-a-later-upload.md) kept.

**Fix.** Those of messages have too, each message by itself.

**Cost.** As for files, it takes three values of one time.

**Still open.** The fix brought the opposite bug. A corrected logger's true message is dropped if it has the very time and values of one that lay ahead, and no rule can tell the two apart.
It stays, as that needs three gauges to stand still and saves no wrong value. `test_a_corrected_logger_s_message_is_judged_though_its_like_had_lain_ahead` is expected to fail.

**Test.** `test_a_message_that_was_dated_ahead_does_not_come_true_when_it_is_sent_again`.
