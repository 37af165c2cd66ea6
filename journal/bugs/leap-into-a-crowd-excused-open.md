# A hanger that leapt into another crowd is excused when that crowd returns (open)

## Found by

A model testing the alarms, with random sites whose damage it knew.

## How it showed

A hanger went slack within one round, to just where the deck's gauges read, so no verdict listed it. An outage of the deck
then raised its alarm, which cleared when the deck came back. The hanger was still slack.

## Cause

No value of it was saved before the leap. From the log it is a sound deck gauge that was listed for want of its neighbours.

## Fix and cost

None. To excuse nobody would leave the alarms of sound gauges standing after every such outage, which was
[a bug of its own](flood-of-false-alarms.md). A value of every sensor from when it was known to be sound would tell the two apart.

## Test

`test_a_hanger_that_leapt_into_the_decks_readings_keeps_the_alarm_that_their_outage_raises`, which is expected to fail.
The proof is `test_a_sound_deck_gauge_that_an_outage_leaves_alone_gives_the_same_log_as_that_hanger`.

## Why no rule of the alarms can mend it

Take two histories, in both of which sensor A is the only one at the deck's level that the outage spares, and B is cut off.

1. A is a hanger that leaps to the deck's level before the outage. B is a deck gauge.
2. A is a sound deck gauge. B is the hanger that leaps.

Before the leap, the two only swap A's and B's readings. Neither is listed or watched, so every count is the same, even in full. From the leap on,
all readings are the same. So the saved rounds are equal byte for byte, and any rule treats A alike in both. It either clears a
slack hanger, or leaves a sound gauge in alarm after a plain outage.

The readings before the leap do differ, so more evidence would help: a saved value of every sensor. That is new work for the mesh, and would still
miss a leap before the sensor's turn.

## Attempts that failed

None beyond the proof.
