# A cut Unix time misdated the next record

**Found by** a model testing the feed, as a lead.

**How it showed.** A logger's line was cut after 3, 6 or 9 digits of its Unix time, and the next line followed at once. That record was judged
48 days early, two minutes late or one round early. The last two gave no warning. The other cuts were held.

**Cause.** The feed takes a Unix time's unit from its size, line by line. `180` and `1805961690` together are a time of the same year in milliseconds.

**Fix.** A line is held if its time is the start of a Unix time, followed by a later one that has as many digits as the file's first and is not ahead.

**Test.** `test_a_line_that_is_joined_to_a_cut_unix_time_is_held_and_not_misdated`, and the two after it.

**Cost.** The joined record is held with a warning, as after any other cut. A file that goes on in a finer unit under one header can have true times
of that form: for milliseconds, under three hours in 116 days. Those are held too.

**Still open.** If the file's very first record is the cut one, there is no earlier time to go by. The digits alone cannot decide, as every logger in milliseconds
would lose those hours. See `test_a_file_s_first_record_is_not_misdated_by_a_cut_unix_time`.
