# An interval of the archive mixed two units, and an empty list gave every sensor

A model acting as a user found the first: a month in which a channel went from mm to µm had a median that was true in neither. Rows had no unit.
An interval now takes only the blocks in its first unit, as a wide table has no room for two rows. A `run` of 0.5.0 saved no units, so its intervals can still mix.
`test_an_interval_is_in_the_unit_that_it_begins_with` shows it.

`Results.archive` took an empty list for its default. `test_an_empty_list_of_sensors_gives_no_rows` shows that.
