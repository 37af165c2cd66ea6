# A new logger lost its header if it was rotated twice before its sensors were added

**Found by** a model testing the feed.

**How it showed.** All its lines from the third file on stayed held.

**Cause.** After a head that could not be read, each file counted as having a head of its own, and was handed on as that.

**Fix.** A file that begins with a record of the earlier one's shape has none.

**Cost.** None.

**Test.** `test_a_new_logger_keeps_its_header_through_rotations_while_its_lines_are_held`.
