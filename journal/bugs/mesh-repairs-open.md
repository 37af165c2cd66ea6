# Orphans, late deaths, storms, dead zones and guests (open)

**Found by** models that tested the mesh's promises. A model fixing the mesh traced each, and kept none of these attempts.

| fault | cause | tried |
|---|---|---|
| A row of leaves is out for three rounds after their parent's death | A leaf in doubt takes no search until its third round, and an errand for beacons displaces its only helper's offer | With both mended, four of five are back in the second round. Along a row each hop takes two of a search's six steps, so the fifth is not reached. Every leaf on a poor link would listen for more searches, so it was left out, [as before](../mesh-turns.md#a-row-of-leaves-not-mended) |
| A relay that dies late leaves the round `incomplete` | The gateway starts a rescue if the queries fit after it, and takes each for a plain offer. A search ends 3 s later, and a wide one 9 s | Going by the true length passed all three cases. But it then skipped searches that would have fitted, and a dead forwarder cost 20 others a reading in `test_a_dead_relay_costs_only_its_own_reading`. The true length needs a better guess at the queries to come |
| After a storm's burst, hundreds stay out for rounds | At 70% loss the whole tree comes apart. The three rounds that follow the bursts lose more than the test allows for all nine. A sensor that has been missing for two rounds holds no verdict, so the rest come back only by the final call's offers and by doors | Holding verdicts for six rounds made it worse: 1,514, 1,470 and 868 unreached after the last burst, against 760, 662 and 559 |
| A dead zone that moves costs other readings, and `incomplete` rounds | It cuts the spine anew in each round. A wide search ends at 23 s, and two queries must follow | Seed 0 passes since [queries spread the plan](deep-mesh-never-agreed-on-a-plan.md). Seeds 1 and 2 had one and two `incomplete` rounds in 22, even going by a search's true length |
| A dead gateway takes its guests along | Guests go home only by joining their own gateway's next tree | Nothing. Sending them home sooner needs a new exchange between two trees |

These causes were grown trees', which [are gone](../one-firmware.md). The present firmware passes the tests of the orphans and of the dead zone across the deck.

**Tests.** Still expected to fail, for the causes that their marks give: `test_the_mesh_covers_nine_sensors_in_ten_between_a_storms_worst_bursts`,
and one case of `test_a_round_of_many_doubts_is_exact_though_the_spines_end_dies_after_its_report`.

**Tried for that case.** The gateway waits for the dead aggregator until the round is over, and its new answers then fit no earlier ones. Asking every query again in a round's last possible pass made that round exact.
But a run with it failed `test_a_chain_of_100_hops_loses_no_reading_without_a_fault` and the test of a sensor's memory with a very low threshold. It was not kept.
