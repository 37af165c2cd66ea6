# `calibrate --from` dated a fed gauge's revision by the mesh

**Found by** a model testing the changes to `calibrate`.

**How it showed.** If only the feed had saved rounds under a revision, `calibrate --from` and `tune --from` ended with `StopIteration`. Beside a dated mesh, a replaced gauge got its old zero back.

**Cause.** A revision's `time` is that of the mesh's first round under it. Comparing units by sensor had made every revision ask for that time.

**Fix and cost.** A fed sensor goes by the first fed round under the revision. Finding that takes about 20 reads for each revision in the period.

**Test.** `test_a_fed_gauges_medians_count_from_its_own_sides_first_round_under_a_new_zero`.
