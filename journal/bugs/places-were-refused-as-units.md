# Places in headings were refused as inches or newtons

**Found by.** A model testing downloads.

**How it showed.** `A (in), B (out)` and `A (N), B (NE)` were refused in a channel of microstrain, once files were held against the
channel's unit.

**Cause.** A label counted as a place only beside a single letter that is no unit. `uStr` was not known, so a row of sides outranked it.

**Fix.** A single letter, `in` or `ft` is a place if its channel has any label that is no unit. `uStr` is microstrain.

**Cost.** A channel whose only label is `N` or `in` still needs `ignore_units`.

**Test.** `test_places_and_other_spellings_are_not_taken_for_other_units`.

**Attempts that failed.** None.
