# The log hid why a limit was no longer passed, and showed an unshelving that did nothing

**Found by** a model using the dashboard.

**How it showed.** After a limit was raised, the event said only "no longer beyond a limit". Unshelving a shelf that had run out was
logged as done.

**Cause.** The latch did not know the revision, and every unshelving made an event.

**Fix.** The reason names the revision with which the condition stopped. Unshelving what is not shelved makes no event.

**Test.** `test_an_alarm_whose_limit_was_raised_says_that_a_revision_ended_its_condition`,
`test_unshelving_what_is_not_shelved_is_no_event`.
