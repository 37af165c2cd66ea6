# A mapped column's held lines were deleted

**Found by** a model testing the latest fixes to the feed.

**How it showed.** `Strain(9)` was mapped to H9, and held until a revision added that. The revision deleted the lines, as `Strain*` was in `ignore`.

**Cause.** [An earlier fix](what-a-source-ignored-was-judged-later.md) asked the earlier `ignore` about the heading, where the reader had asked about the sensor.

**Fix.** A column that was mapped under the earlier revision goes by the name that it was mapped to. Any other goes by its heading alone. A first fix compared the mapping's keys with the heading, and so still lost `S9 [ue]`; a column now keeps the key that found it. That fix also still asked about the sensor's name, and lost a column that only the new revision mapped.

**Test.** `test_a_mapped_column_s_held_lines_are_read_though_a_wildcard_fits_its_heading` and `test_what_ignore_had_not_passed_over_is_read_once_its_sensor_is_added`.
