# A zone that moved only a file's summer skipped an hour

**Found by** a model reading [the rule for a zone that closes a gap](zone-closes-a-played-gap.md).

**How it showed.** A file ran from winter to winter, and the log was in its summer. `time_zone` went from UTC to `Europe/London`, and `up` skipped an hour.
`oddspan revise` accepted the same change, and slid the records. With daily records, a change to `Europe/Berlin` played one again.

**Cause.** The file's start and length were taken to show whether a zone moves records to other rounds.

**Fix and cost.** Reading a file gives a digest of which rounds have readings, and that decides. `oddspan revise` refuses such a zone, and says to set it between two starts.

**Tests.** `test_a_zone_that_moves_only_the_summer_of_a_file_skips_no_record`, `test_a_zone_that_moves_slow_records_by_less_than_half_a_round_plays_none_again`
and `test_a_zone_that_moves_only_the_summer_s_records_is_refused_while_rounds_are_played`. No attempt failed.
