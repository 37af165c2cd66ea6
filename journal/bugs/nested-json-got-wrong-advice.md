# A nested value in a message got advice that could not work

**Found by** a model that fed the forms of public loggers.

**How it showed.** The warning advised listing one good reading under `missing`.

**Cause.** An object was turned into text, and taken for a marker.

**Fix.** It is held, and the warning says that nested values are not read.

**Cost.** None is known.

**Test.** `test_a_fault_in_a_message_holds_only_its_own_record`.

**Attempts that failed.** None.
