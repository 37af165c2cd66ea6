# A revision hid growth beyond a limit

**Found by** a model testing [the one count](../late-alarms.md). No release had it in this form.

**How it showed.** After any limit of the channel was revised, the next value became the start, even 50,000.

**Cause.** The overshoots were dropped, as their meaning might have changed.

**Fix.** The value is kept, and is converted to the new zero and resolution.

**Test.** `test_a_revision_is_no_growth_beyond_a_limit_and_hides_none`.
