# Readings whose temperature or true value came later were never judged

**Found by.** A model testing downloads.

**How it showed.** A gauge lacked its temperatures in four records, or was out of range. The next download had usable readings there, and
`up` passed them over unasked.

**Cause.** The tally counted every value in the file as a played reading.

**Fix.** It also keeps which values were unusable when they were played. A download that makes one usable is asked about.

**Cost.** A second bit for each sensor and record, which compresses to little. A file whose temperatures end before its readings has the
next overlap asked about.

**Test.** `test_a_filled_in_temperature_or_railed_cell_is_asked_about`. A fast logger's download on a shifted grid takes other rows. Where
one of those is usable and the played one was not, the file is read once more, on the played grid. That tells a mended row from its sound neighbour:
`test_a_fast_logger_s_filled_in_temperatures_are_asked_about_on_a_shifted_grid`.

**Attempts that failed.** None.
