# A corrected logger's steady messages were dropped as repeats

**Found by** a model testing the feed. [An earlier fix](resent-message-came-true.md) had caused it.

**How it showed.** A logger with three steady gauges sent 15 messages that were dated ahead, and its clock was corrected. When those times came, its true messages were dropped without a warning.

**Cause.** Three like values of one time counted as proof of a repeat. They prove nothing if the gauges stand still. Files had the same rule.

**Fix.** The feed also keeps a digest of the values alone. It forgets a record that lay ahead once a true one from the five minutes before has the same values. Each record that it does take for a repeat gives a warning.

**Cost.** 16 more bytes for each record that lies ahead. If a steady logger really does send such a message again, it is judged, with values that the gauges had up to five minutes before.

**Still open.** Without such an earlier record, the true message has the very bytes of a repeat, and nothing else tells them apart. That is so for a logger that sends less often than every five minutes.
The message is not judged, and the status says so. `test_a_corrected_logger_s_message_is_judged_though_its_like_had_lain_ahead` is expected to fail.

**Attempts that failed.** Judging a repeat that comes within a round of its own time passes that test. But a false record then took a true one's round, in `test_a_message_that_was_dated_ahead_does_not_come_true_when_it_is_sent_again`.

**Test.** `test_a_corrected_logger_s_steady_messages_are_all_judged` and `test_steady_messages_that_were_dated_ahead_do_not_make_each_other_true`.
