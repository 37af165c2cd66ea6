# Meshes without a deposit were given up halfway

**Found by** the fault simulation, in rings, rows and files whose gateways died together.

**How it showed.** If a gateway dies and the stations hold no deposit of it, its sensors are taken in as strays. Much of such a mesh stayed out for over an hour, and some of it to the end of every run.

**Cause.** Three rules worked against each other.

1. An adopted mesh that does not answer in 16 rounds is set aside for 48. Strays are taken in at about a hop a round, so a mesh that lay beyond another had no chance. To set it aside also threw the coming schedule away.
2. Until that schedule starts, strays have only the fallback. The gateway expected none of them, since they had long been missing. So it told its neighbours that it lacked nobody, and ended the round early.
3. While most sensors are missing, a schedule starts no sooner than 32 rounds after it is made. That is twice the trial.

**Fix.** A trial lasts while the deputy hears ever more adopted sensors. A stray is awaited once it has been sent its route. A schedule with strays starts as soon as those that are heard hold it.
The cells give the last round that lacked a sensor, with all gateways but one dead from round 0.

| site | before | with [the right list of the unreached](far-adopted-sensors-passed-for-covered.md) | and the first rule mended | all three |
|---|---|---|---|---|
| A ring of 57 with five gateways | 164 | 87 | 34 | 28, 28, 27 |
| A file of 60 with three gateways | Over 89 on three seeds | | | 33, 39, 38 |

**Cost.** While strays are sought, the verdict waits for the fallback, and the gateway's neighbours listen in all of it. A mesh that has lost its power is set aside later if another is still coming in.

**Still open.** In seed 8100022 of `--odd`, a file with rounds of two minutes, three seeds of the radio took 21, 104 and over 150 rounds. In the last, the mesh was set aside after its schedule had been announced.
The deputy then forgot who was owed a route, and one sensor in the file never got its own. A deposit says who is owed one, but nobody who takes it over reads that.

**Tests.** `tests/mesh/firmware/test_far_meshes.py`, and `test_the_last_of_five_gateways_serves_a_whole_ring_after_other_faults`.
