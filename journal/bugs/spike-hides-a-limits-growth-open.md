# Open: a spike beyond a limit hides later growth

**Found by** a model testing the alarms.

**How it shows.** A sensor read 110 against a limit of 100, and 50,000 in the round that raised its alarm. It later stayed at 900, and nobody was paged.

**Cause.** Growth is counted from the one reading that paged, whether or not that has lasted.

**Left to try.** Give that mark the count that [an outlier's has](spike-at-a-rise-hid-growth.md). No attempt was made.

**Test.** `test_a_spike_beyond_a_limit_hides_no_later_growth` is expected to fail.
