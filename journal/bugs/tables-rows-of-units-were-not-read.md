# A table's row of units was skipped, whatever it said

**Found by.** A model testing the commands as a user.

**How it showed.** A loss of `0.5` under `%` was 50%, and a position of `100` under `ft` was 100 m.

**Cause.** The rows were recognised only in order to be left out.

**Fix.** A figure under another unit than its column's is refused: for positions, losses, an event's second, `per_kelvin`, and a `zero`
that is not in its channel's unit. A log that has such a table already goes on, with a note. Those rows also hold remarks, so a word that
is not known as a unit is still passed over.

**Test.** `test_a_doubtful_table_is_refused_unless_a_log_has_it_already`.
