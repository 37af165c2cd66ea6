# A test marked as a known issue could not fail for a wrong verdict

**Found by.** A model reviewing the tests.

**How it showed.** With an outlier removed from every verdict, five marked cases still "failed as expected". Tests of many seeds stopped
at the first bad one, so the later seeds never ran, and one mark covered two storms.

**Cause.** The mark accepted any `AssertionError`. The checks of a verdict and of the log's promises raise that too.

**Fix.** The mark accepts only a `Symptom`, which only a `with symptom():` block raises. The block converts its own `assert`, and none in
what it calls. The other assertions stand before it, and each seed is a case of its own.

This showed what the first failures had hidden. The bridge's run takes 12.1% of raw, where its test allows 12%. After a storm, one seed
of 16 leaves 74 revised sensors out, where the first leaves 14.

**Cost.** The seeds that never ran now take about 20 minutes of CPU. A change to the mesh can move a symptom to other seeds.

**Test.** `tests/test_known.py`.

**Attempts that failed.** None. Another exception type for wrong verdicts was rejected, as every new checker would have to remember it.
