# A receiver's pause outlasted the alarm that it was for

**Found by.** `test_a_pause_holds_up_nothing_once_its_delivery_is_through`, which timed out in 3 of 64 runs on a busy machine. A model traced it.

**How it showed.** A receiver refused an unsaved alarm with `Retry-After: 3600`, and later accepted it as a saved one. In the next outage it refused another
alarm once, and asked for no pause. That alarm still waited for the rest of the hour.

**Cause.** The pause ended only if the sender happened to look while no outage was under way.

**Fix.** It ends as soon as nothing that was refused is waiting.

**Cost.** A station that has a pair for a moment amid an outage may try a paused, unsaved alarm once more.

**Test.** `test_a_pause_ends_with_its_alarm_though_one_outage_runs_into_the_next`.

**Attempts that failed.** None.
