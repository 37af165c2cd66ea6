# The dashboard's search kept the matches of an earlier roster

**Found by** a model testing the clients.

**How it showed.** A revision added sensors that matched what was typed. They were not offered, and Enter threw an error.

**Cause.** The list was made only on input, or when the address changed.

**Fix and cost.** It is also made when the roster changes. This costs nothing.

**Test.** `test_the_matches_follow_a_revision`. No attempt failed.
