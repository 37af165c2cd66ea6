# Compiling the cells

## The problem
A usual round of the simulator had grown to 1.34 times the CPU of 0.4.1. A sensor's round ran 4,430 bytecodes in 137 calls and resumptions, and no function had over 8% of them.
But the two sides of the cells, their frames and `Cargo` had 37% together.

[Earlier tries](simulator-locality.md) compiled the firmware without C types, and gained 2 to 5%. With types, an object's numbers and flags lie within it, and so a turn touches fewer objects.

## What was tried
Rivals took turns on one core, by `benchmarks.simulator_rivals`, with 6,000 sensors on a machine at a load of about 50. Each row was measured once, and each played the same run as its rival.

| change | CPU-seconds a round | kept |
|---|---|---|
| **`child`, `parent`, `cell_frames` and `cargo` compiled with C types, and the meter read without numpy's scalars** | `steady`, rounds 8 to 39: 1.017 against 1.127. 0.4.1 took 0.844 | yes |
| The relay is opened only in a round in which the sensor does not doze | `traffic`: 0.613 against 0.602, and 0.756 against 0.733 | no |
| `recorder` compiled too, and fewer generators in the link's tasks | `traffic`: 0.744 against 0.733 | no |

So the simulator took 1.21 times the CPU of 0.4.1. At ad86d4d2, with that day's other changes to the firmware, rounds 8 to 69 took 0.592 against 0.472, or 1.25 times.
The start and the census did not gain: they took 32.8 CPU-seconds against 33.5, and 27.7 at 0.4.1.

I had expected 3% from the relay, which makes a dozen empty containers for each sensor in each round. The likely reason for the loss is that new containers are warm, and old ones are not.

## What it costs
A compiled class cannot be patched, so tests use `overridden` of `harness/patches.py`, which puts a subclass in its place. An install builds for about 25 CPU-seconds longer.

`Sensor`, `Seats` and `Link` stay plain Python. The test of a sensor's memory and the ledger read the variables of their unfinished steps, which a compiled generator hides.
The cells' steps are never unfinished when that test measures.

## What is left
In samples of `traffic`, rounds 60 to 68, the radios and the arenas had 25%, the cells 22%, `sensor.py` 11% and the link 6%. No function had 4%.
The interpreter's own loop had 18% of the rounds before, so compiling all the rest could gain little more than that. What is left to gain is still fewer turns for each sensor.

## With all changes to the firmware

`oddspan run` played the first 60 rounds of `steady` on a fresh seed, three times at 4a966edf and at d8039c66 in turn. It took 78, 87 and 76 CPU-seconds before, and 73, 73 and 71 now.
The machine had 32 cores, and nothing else on it but a feed's benchmark, which was busier in the earlier runs.
