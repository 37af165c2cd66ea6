# Slow fed gauges that were overdue at a period's start counted as available

**Found by** [the trial of many tellings](../many-tellings.md).

**How it showed.** The same hour had an availability of 0% without a mesh, and of 100% beside one.

**Cause.** A report looks back for each slow gauge's last reading, but did so only in the mesh's rounds.

**Fix.** It looks back in the fed rounds too.

**Cost.** It reads as many further fed rounds as the slowest gauge's interval has.

**Test.** `test_a_mix_of_tellings_gives_the_true_figures`, with seed 3052.
