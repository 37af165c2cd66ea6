# A header of unknown numbers was missed

**Found by** a model testing the feed.

**How it showed.** After `time,201,202,203`, the values went on to the sensors of the header before.

**Cause.** A line that named no sensor was a header only if few of its cells were numbers.

**Fix.** It is one too if it heads the time as the one before does.

**Cost.** None.

**Test.** `test_a_header_of_unknown_numbers_ends_the_table_before`.
