# Unix milliseconds were held every 116 days

**Found by** a model testing the feed as its users would.

**How it showed.** A declared source with Unix milliseconds had every record held for half an hour, whenever the last ten digits looked like a recent time in seconds.

**Cause.** Such a time may be a cut line joined to the next. Only a logger's habit settled that, and a declared source had none.

**Fix.** A time in JSON cannot be joined, and is not doubted. A declared table learns the unit of its times, and nothing else.

**Test.** `test_a_declared_source_s_milliseconds_are_read_while_they_look_like_a_cut_time`.
