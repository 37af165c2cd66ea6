# A delivery that is repeated across the upgrade has a new key

**Found by** a model testing the upgrade from 0.4.0. **It is open.**

**How it shows.** The leader of 0.4.0 is stopped while a delivery is under way. The upgraded leader posts it again, with the same `sequence`
and another `Idempotency-Key`. Up to 20 deliveries can so page twice. None is lost.

**Cause.** The key is the SHA-256 of the body, as the manual promises, and the body has gained `disproved` and `beyond.newest`.

**Options, neither of them built.** Leaving those fields out while they say nothing would cure the deliveries of events that 0.4.0 saved. It
would not cure a limit's event that 0.4.0 repeats for a newer leader, and it is code that serves only the upgrade. A key that is made from
`sequence` would differ from 0.4.0's as well. The changelog gives the step for receivers.

**Test.** `test_a_delivery_that_is_repeated_across_the_upgrade_has_the_same_body`, an expected failure.

**A second look.** The same holds for the upgrade from 0.4.1, whose bodies have since gained `fed` and `drifts`. 0.5.0 has been released with those fields, and with the body's hash as its key.
Another key, or a body without them, would change every delivery that is repeated across the upgrade from 0.5.0. So either would move the bug to more users.
