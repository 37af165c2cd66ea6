# A hanger whose first saved value is already damage has its home there

**Found by** a model mending [the excuse after an outage](leap-into-a-crowd-excused.md). It is what remains of that bug.

**How it shows.** A hanger goes slack within one round, to just where the deck's gauges read, before any value of it is saved. It later falls further,
is raised, and comes back among them. Its alarm clears.

**Cause.** Every saved value of it is that of a deck gauge that failed and was mended. The other file has the proof that the logs can be equal.

**Why it is open.** The only safe rule is that no alarm clears by itself in a channel of several crowds, as a hanger can be slack from round 0. Every alarm that noise
raises there would then need a reset. With a channel for each kind of member, such a leap is listed at once.

**Test.** `test_a_hanger_whose_first_saved_value_is_among_the_decks_readings_has_no_home_there`, in `tests/alarms/test_proof.py`, is expected to fail.

**Attempts that failed.** Two rules were built, for channels of several crowds. Each keeps the test's alarm, and each keeps sound gauges in alarm instead.
Without them, 30 of 131 alarms stand on mended gauges in 40 seeds of `DamagedSite`.

1. No alarm clears without a reset: 75 stand.
2. None clears in a crowd in which none of its nearest neighbours reads: 40 stand, as does any hanger among deck gauges. Where the two kinds
   alternate along the bridge, the slack hanger still clears.

The sensor cannot supply what is missing. It keeps its reading for one round, and the test's hanger has none from before its damage.

**Closed** by [the latch](../latched-alarms.md). No rule guesses a sensor's home any more: an unlisted alarm stays active, shows its values, and awaits a reset.
