# A sensor's 16 KiB

A sensor's whole state must fit 16 KiB at every moment, and 4 KiB of that are to stay free for a history of its readings.

## The problem

Each buffer had a bound of its own: 5,500 bytes of notes, 6,500 of reports, 4,500 of parcels, 8,560 of fragments and 900
values. Their sum is 28 KB. The README said that passing 16 KiB "has not been seen". That was only because the tests with
a dear query ran on grown trees. On the planned firmware a threshold of one step reached 17,804 bytes, and an ordinary
census on `steel` 15,284.

## Options

| option | why not |
|---|---|
| Smaller bounds that add up | A report alone needs 5.1 KB under a dear query, and its fragments as much again. Nothing would be left for notes or parcels. Not built |
| Refuse a frame that has no room | The radio acknowledges a frame before the firmware sees it, so the sender cannot be told. Not built |
| **One pool** | Duties seldom peak together: reports in the passes, parcels after them, and long notes only after a census |

The pool is 7,488 bytes: 12 KiB, less 4,800 for what is the sensor's own. Before it keeps a frame, a sensor gives up
whatever will be sent again: parcels that it could not hand on, then its longest notes. After that the oldest unfinished
message gives way. Readings that it has taken stay.

## The measure

Half of the first figures was one report counted twice: as held, and as the frames into which it had been cut. A real
firmware cuts frames as it sends. So the measure now leaves out those frames, and messages that a step has already
unpacked. Frames that a sensor carries for others are all counted. The old and new figures are therefore not comparable:
by the new measure the threshold of one step peaks at 7.4 KB, and `packed` on `steady` at 10.8 KB.
So the pool changed little in those runs. What it adds is the bound.

## What is not enforced

The 4,800 bytes follow from the planner's limits of 450 members and 128 neighbours, and from the length of a plan. They are
measured, and no rule holds a sensor to them. `packed` also keeps a model of about 3.5 KB, and needs no history.
