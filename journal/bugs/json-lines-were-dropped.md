# A message with a JSON record on each line was thrown away

**Found by** a model that fed the forms of public loggers.

**How it showed.** The manual allows that form, and no record came of it.

**Cause.** A message was decoded only as one value.

**Fix.** If that fails, each line is decoded by itself.

**Cost.** None is known.

**Test.** `test_a_fault_in_a_message_holds_only_its_own_record`.

**Attempts that failed.** None.
