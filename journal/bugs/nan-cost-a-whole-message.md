# One dead gauge's `nan` cost every reading in its message

**Found by** a model that fed the forms of public loggers.

**How it showed.** A slack hanger beside it raised nothing.

**Cause.** Only Python's spellings of such words were known.

**Fix.** C's are known too, in any letter case.

**Cost.** None is known.

**Test.** `test_a_failed_gauge_s_word_in_json_costs_only_its_reading`.

**Attempts that failed.** None.
