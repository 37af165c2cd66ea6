# A planned mesh that had long been without the clock took hours to wake (partly open)

**Found by** the fault simulation with `--protocol planned`, and traced by a model in its seeds 109 and 152.

**How it showed.** The far end of a deep strip was still blind 150 rounds after the last fault. It needs only a power cut in which the sensors
come back over 64 rounds before their gateway, or before the relays that lead to them.

**Cause.** After 64 rounds a blind sensor scans in one round of seven. Three things then made each hop cost dozens of rounds.

- A wake-up lasted four rounds, so it mostly fell within its neighbours' rest and went no further.
- Hails grew rarer with a sensor's absence, even while nobody could hail it. Its first hail thus came once in six rounds, and a lost request was repeated after 48.
- Requests are lost: short parcels for one relay meet in its only cell. In three seeds, 4 to 14% of the rounds in which a parcel was offered failed with several senders.

**Fix.** A sensor that is woken after its eager rounds passes the wake-up on for 15 rounds. Hails grow rarer from the first one.
These are rounds until the mesh is whole, on three seeds each. The sensors had been blind for 79 rounds.

| strip | before | with the hails alone | now |
|---|---|---|---|
| 100 sensors of degree 6, all blind | over 170 in all | 126, over 170 twice | 57, 147, 168 |
| 300 of degree 12, all blind | 126, 161, over 170 | 91, 133, over 170 | 28, 49, 50 |
| 100, of which 30 are blind behind 10 that had no power | over 170 in all | 35, 98, 141 | 35, 49, 63 |
| 300, the same shares | 100, 113, over 170 | 35, 78, 126 | 28, 28, 50 |

Those twelve runs lost 115,940 readings before, and 42,236 now.

**Cost.** Such a sensor sends 11 more trains, once, and takes no parcel meanwhile. [The scores](../mesh-scores.md) show the reference sites.

**Tests.** The three in `tests/mesh/firmware/test_rounds.py` on blind sensors and on one that nobody could hail.

**Still open.** The third cause. Relays are also deaf while they pass a wake-up on. Two fixes were tried on six strips of 100, which were whole in 29 to 168 rounds
and lost 18,210 readings. With relays that stay busy while many are missing, they lost 18,201, and one was not whole in 170. With senders that leave out
every second round, they lost 17,953, and took up to 156. Neither was kept. The few sensors that a wake-up misses can take over an hour in a sparse mesh.
Since [dead ways are tried last](planned-few-deaths-cost-hours-open.md), 36 seeds of the first strip take 28 to 147 rounds, and two of them over 120.
So the test of 150 rounds passes, and one of an hour is expected to fail.
