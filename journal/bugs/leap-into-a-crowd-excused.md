# A hanger that leapt into another crowd was excused when that crowd returned

## Found by

A model testing the alarms, with random sites whose damage it knew.

## How it showed

A hanger went slack within one round, to just where the deck's gauges read, so no verdict listed it. An outage of the deck
then raised its alarm, which cleared when the deck came back. The hanger was still slack.

## Cause

No value of it was saved before the leap. From the log it is a sound deck gauge that was listed for want of its neighbours.

## Fix and cost

Where the log allows both stories, the one that is damage decides. A sensor that an outage has listed is excused only if a saved value shows
that it lay there before, or if no round had heard it before. In a channel's only crowd it clears as it did. Otherwise its alarm stands, and asks for a reset.

This had been feared to bring back [a flood](flood-of-false-alarms.md). It does not, as an outage lists only the few that it leaves without k neighbours.
In 150 seeds each, the alarms that stood on sound gauges went from 64 to 74 on `DamagedSite`, from 74 to 83 on `HarshSite`, and from 163 to 177 on `UnseenSite`.
Nothing changed on `WideSite`, or on the saved rounds of `steady` and `drift`. In 480 rounds of `field`, only four alarms had been excused at all, and all were first listed as the mesh formed.

A leap before the first saved value is [still open](first-saved-value-is-damage.md).

## Test

`test_a_hanger_that_leapt_into_the_decks_readings_keeps_the_alarm_that_their_outage_raises`.
The proof below is `test_a_sound_deck_gauge_that_an_outage_leaves_alone_gives_the_same_log_as_that_hanger`, whose sound gauge now stands.
So do the two of `test_readings_that_were_outliers_only_while_their_crowd_was_unreached_clear_if_they_belong_in_it`, unless their values were saved.

## Why a sound gauge must stand too

Take two histories, in both of which sensor A is the only one at the deck's level that the outage spares, and B is cut off.

1. A is a hanger that leaps to the deck's level before the outage. B is a deck gauge.
2. A is a sound deck gauge. B is the hanger that leaps.

Before the leap, the two only swap A's and B's readings. Neither is listed or watched, so every count is the same, even in full. From the leap on,
all readings are the same. So the saved rounds are equal byte for byte, and any rule treats A alike in both. It either clears a
slack hanger, or leaves a sound gauge in alarm after a plain outage.

The readings before the leap do differ, so more evidence would help: a saved value of every sensor. That is new work for the mesh, and would still
miss a leap before the sensor's turn.

## Attempts that failed

To excuse by the earlier value alone, without counting who has returned, left a small crowd in alarm whose members were missing by turns from round 0.
