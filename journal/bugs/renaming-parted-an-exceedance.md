# A sensor that passed a limit just after a renaming began a second exceedance

**Found by** [the trial of many tellings](../many-tellings.md).

**How it showed.** An overload counted twice if its channel was renamed between the moments at which two sensors passed the limit.

**Cause.** Overruns joined by the name of their root's channel.

**Fix.** They join by its lane, which a renamed channel keeps.

**Cost.** Each station files its exceedances again once. A channel that takes another's place in one revision has its lane too, so overloads of both in the same unit and within `off_rounds` of each other would join.

**Test.** `test_a_mix_of_tellings_gives_the_true_figures`, with seed 3038.
