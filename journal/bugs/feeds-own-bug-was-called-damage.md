# A bug in the feed's SQL was called damage to its spool

**Found by** a model reviewing the code.

**How it showed.** By reading: the message advised moving away the only copy of unsaved records.

**Cause.** Every `DatabaseError` was taken for damage.

**Fix.** Only SQLite's codes for a corrupt file are.

**Cost.** None is known.

**Test.** `test_only_damage_is_called_damage`.

**Attempts that failed.** None.
