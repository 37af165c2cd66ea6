# A revision that took a relay away cost the branch behind it a reading

**Found by** a model that played the faults recorded in this journal again. The cause was traced by a model fixing the mesh.

**How it showed.** On a strip of 90 sensors with scaled limits, retiring sensors or a new survey left 10 to 58 untouched sensors `unreached` in
the revision's first round, on 14 of 24 seeds.

**Cause.** The search did find the cut-off aggregator, and the forwarders on its new path became aggregators. But the round's waves had announced
post, so they were already listening for parcels. Calls and parcels come in the same slots. The older job took the query, could not read it as a parcel,
and dropped it, while the radio acknowledged it. Any dead aggregator in a round with letters met the same.

**Fix.** A forwarder that becomes an aggregator stops listening for post, and begins again after the final call, as other aggregators do. It costs no bytes.
If that call does not come, its branch gets its letters a round later.

**What remains.** Of those 24 seeds, 4 still lose 3 or 4 sensors for a round, and of 60 seeds, 10 lose 1 to 4. The four that were traced lose many links at once, and
the last few sensors are not worth a further rescue or do not take it. Holding every rescue of such a round for even one sensor mended one seed of the ten, and was
not kept. See [the row of orphans](mesh-repairs-open.md).

**Test.** `test_a_revision_that_takes_links_away_costs_no_sensor_that_it_does_not_touch`, seed 2. Seed 5 is expected to fail.
