# A storm that loses half of the frames costs sound readings

**Found by.** A model reviewing the journal.

**How it showed.** On a strip of 1,000 sensors, twelve such rounds covered 96.5% of the readings. The reference site `storms` covers 92%, at
28% of raw or more.

**Cause.** Not traced here. Earlier runs found that a round then has no time for all tries, or for a further pass.

**Fix.** Open.

**Cost.** None.

**Test.** `test_a_storm_that_loses_half_of_the_frames_costs_under_one_reading_in_a_hundred`, as a known issue.

**Attempts that failed.** None was made.
