# A hanger that steps unlisted to beside a near crowd can clear in it

**Found by** a model testing the alarms, on a random site whose crowds were 3 d apart.

**How it showed.** A hanger lost about 2 d, which put it beside the other crowd. Its later alarms cleared there, the last after it had gone slack.

**Cause.** Steps of under 2 d pass for traffic or temperature, so each replaces the earlier value. The test shows that. The random site was not traced, and is taken to be the same.

**Why it is open.** A fix must follow each sensor's crowd through small steps, where bands as wide as d hardly part the crowds. None has been built.

**Test.** `test_a_hanger_that_steps_unlisted_to_beside_a_near_crowd_does_not_clear_in_it`, in `tests/alarms/test_proof.py`.

**Attempts that failed.** [Keeping the earlier value through larger leaps](unlisted-leap-moved-home.md) mended six of that tester's seven sites, but not this one.
