# With very short rounds, a history's hourly median was of a sample

A model testing the mesh found it. An hour that overfilled the recorder's ring kept only every so many readings, and a periodic load could pass for the median.

The readings are now packed as the archive's are, in up to 1,800 bytes, and an hour that does not fit has no median. Only rounds of under 4.6 s use that memory.
`test_an_hour_that_overfills_the_ring_has_the_median_of_all_its_readings` shows it.
