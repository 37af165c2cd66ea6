# A feed held a logger whose headings name places

**Found by.** A model testing downloads and units.

**How it showed.** A logger headed `A (in), B (out)` was no longer judged once another, headed `C (uStr)`, had been read.

**Cause.** The feed took each label for a unit by itself, without the rule for places that played files have. It showed once `uStr` was known.

**Fix.** The feed compares and remembers only the labels that `known_units` gives. Two units within one file are still refused.

**Cost.** A logger in real inches, with another label in that channel which is no unit, gets a notice where it used to be held.

**Test.** `test_a_logger_whose_headings_name_places_is_judged_beside_one_with_units`.

**Attempts that failed.** None.
