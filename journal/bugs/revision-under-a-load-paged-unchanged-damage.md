# A revision under a passing load paged unchanged damage

**Found by** a model testing the alarms. The fix of lowered-distance-hid-growth.md caused it.

**How it showed.** A revision of `top` took effect while a lorry had lowered an outlier's distance from 400 to 150. Once the lorry had gone, the alarm rose again. Growth in such a revision's first round was hidden in the same way.

**Cause.** Any change of distance in a revision's first round was put down to the revision.

**Fix.** That now holds only for a revision of the channel's k, unit, resolution, sensors or baselines.

**Still open.** Such a revision under a load still pages once, as no verdict tells what each of the two did. Ignoring the fall would hide later growth.

**Test.** `test_a_revision_under_a_passing_load_does_not_page_unchanged_damage`, whose case `zero` is expected to fail, and `test_a_revision_that_leaves_distances_alone_hides_no_growth_in_its_first_round`.
