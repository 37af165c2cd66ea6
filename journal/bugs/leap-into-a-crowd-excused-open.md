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

## Attempts that failed

None.
