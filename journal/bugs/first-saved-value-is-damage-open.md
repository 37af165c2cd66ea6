# A hanger whose first saved value is already damage has its home there (open)

**Found by** a model mending [the excuse after an outage](leap-into-a-crowd-excused.md). It is what remains of that bug.

**How it shows.** A hanger goes slack within one round, to just where the deck's gauges read, before any value of it is saved. It later falls further,
is raised, and comes back among them. Its alarm clears.

**Cause.** Every saved value of it is that of a deck gauge that failed and was mended. The other file has the proof that the logs can be equal.

**Why it is open.** The only safe rule is that no alarm clears by itself in a channel of several crowds, as a hanger can be slack from round 0. Every alarm that noise
raises there would then need a reset. With a channel for each kind of member, such a leap is listed at once.

**Test.** `test_a_hanger_whose_first_saved_value_is_among_the_decks_readings_has_no_home_there`, in `tests/alarms/test_proof.py`, is expected to fail.

**Attempts that failed.** None was built.
