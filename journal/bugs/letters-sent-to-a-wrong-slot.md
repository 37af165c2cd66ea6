# A revision's letters never reach a sensor whose parent has a wrong slot for it

## Found by

The fault simulation, with `--revisions 3 --upsets`.

## How it showed

In 3 of the 347 seeds from 710000, one to nine sensors were unreached 150 rounds after the last fault. No verdict was wrong.

## Cause

The gateway heard those sensors in every round, but their readings were outdated, and their letters never came. In each of
four traced seeds, one parent had another slot for a child than the child had itself. That can follow a change of tree
which only one of them made. Polls go by port, so reports still came up. Post goes by the slot's beat, so none went down.
It lasted until the next new tree, which a gateway with guests grows only in every eighth shift.

## Fix and cost

Post that a child has not taken in half of its beats is sent once in every slot of a beat. The rest follows on the beat
that was acknowledged. That costs up to 21 more frames for each parcel to a child that does not listen. A round without
letters is unchanged.

## Test

`test_a_letter_reaches_a_sensor_whose_parent_has_a_wrong_slot_for_it` in `tests/mesh/test_post.py`, and the last of
`tests/soak/test_upsets.py`.

## Attempts that failed

None.
