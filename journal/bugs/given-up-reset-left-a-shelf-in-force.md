# A reset that was given up left a shelf of 30 days in force

**Found by.** A model testing the operator's tools.

**How it showed.** `replace-station --accept-loss` gave up a damaged reset and its events. The old alarm was back on its shelf, and a new failure paged nobody.

**Cause.** Shelves end only after a recorded loss, and only a lost end of the log was recorded.

**Fix.** A note that is given up records a loss too.

**Cost.** Users' tokens then lapse, and lasting alarms rise once more, as after any loss.

**Test.** `test_a_note_that_is_given_up_counts_as_a_loss_as_it_may_have_ended_a_shelf`.

**Attempts that failed.** None.
