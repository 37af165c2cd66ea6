# A message that was dated ahead came true when it was sent again

**Found by** the model that fixed the feed, by reading.

**How it showed.** The repeat took a true record's round.

**Cause.** Only the records of files had [their digests](record-ahead-came-true-in-a-later-upload.md) kept.

**Fix.** Those of messages have too, each message by itself.

**Cost.** As for files, it takes three values of one time.

The fix brought [the opposite bug](steady-messages-were-taken-for-repeats.md).

**Test.** `test_a_message_that_was_dated_ahead_does_not_come_true_when_it_is_sent_again`.
