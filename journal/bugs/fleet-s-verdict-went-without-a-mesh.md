# A fleet's verdict went without a live gateway's whole mesh

**Found by** a model reading [the trial of a thousand meshes](../thousand-meshes.md).

**How it showed.** A deputy's 5,993 sensors came after 16.9 s. The verdict had gone without them, and listed them as unreached.

**Cause.** Among over 50 gateways, a verdict waited past 13 s only for repairs that could add a thousandth of the site. One whole mesh was less than that.

**Fix.** A gateway that is looking for over half of its sensors counts as one whose mesh would be left out, so the verdict waits for its repair.

**Cost.** Such a round can last until the last call. Sensors that the gateway has ceased to look for delay nothing. The trial of a thousand meshes was not run again.

**Test.** `test_in_any_fleet_a_gateway_that_seeks_most_of_its_mesh_is_waited_for`.

**Attempts that failed.** None.
