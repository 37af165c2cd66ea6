# A shelving of an early version was not known when it was repeated

**Found by** a model testing the operator's tools.

**How it showed.** After an upgrade, the repeat got 422, though the shelf was in force.

**Cause.** That version saved the length in rounds, and later ones save it in milliseconds.

**Fix.** Such a repeat is compared in rounds.

**Cost.** None.

**Test.** `test_a_shelving_that_an_early_release_saved_in_rounds_is_known_when_it_is_repeated`.

**Attempts that failed.** None.
