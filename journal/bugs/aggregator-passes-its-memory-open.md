# Open: an aggregator can pass its 16 KiB

**Found by** a model that measured what [the design](../sensor-memory.md) had left unenforced.

**How it shows.** A sensor has 12,288 bytes beside its history. On a disc of 6,000 sensors in 64 channels, with a threshold of 5 steps and four narrow limits, one peaked at 13,293.
A denser disc of 3,000 reached 17,069, of which 7,664 were frames that it still offered. Without limits, 1,500 sensors in 64 channels stayed within 5,000, and so did 2,000 with a k of 1,000.

**Cause.** The pool is checked as frames come in. Nothing checks the summary that an aggregator then makes, or the further copies that it offers.

**Attempts that failed.** Dropping each summary that is longer than the pool raised the first site's peak to 16,190 bytes.

**Left to try.** The summaries and their copies would have to fit the pool together. That decides which readings a dear query loses, so its cost in coverage must be measured.

**Test.** `test_an_aggregators_state_fits_with_64_channels_that_are_beyond_their_limits` is expected to fail.
