# A rebuilt store went on with empty ones, though nobody had accepted a loss

**Found by** a model reading the rebuild of a store.

**How it showed.** One disk was empty, and the other was rebuilt without its state. Both stations served again by themselves. A round that only the
lost disk had saved would have been replaced without a word.

**Cause.** Such a store was given the term 0. Stations that know of no term take the log for a new one, in which nothing can have been lost.

**Fix.** A rebuilt store that has any record has the term 1. So two stations that have lost data wait for `replace-station --accept-loss`.

**Cost.** None.

**Test.** `test_a_rebuilt_store_without_its_state_goes_on_with_an_empty_one_only_when_told_to`.

**Attempts that failed.** None.
