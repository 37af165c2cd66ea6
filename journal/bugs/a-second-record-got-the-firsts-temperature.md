# A second record got the first one's temperature

**Found by** a model testing the feed as its users would.

**How it showed.** A device sent twice in a round of an hour, while the sun warmed it by 8 K. The second reading was saved under the first one's temperature, and paged as an overload.

**Cause.** A round has one temperature for each sensor, and its rivals and extremes kept only their raw values.

**Fix.** Each reading is paired with its own temperature on intake, and rivals and extremes keep that. Extremes are ranked under it too, so the highest raw value no longer hides the true peak.

**Cost.** One step of the spool. A further record whose temperature comes from another source still goes by its round's.

**Test.** `test_a_further_record_of_a_round_goes_by_its_own_temperature`, `test_a_fast_logger_s_peak_is_the_highest_under_each_record_s_own_temperature`.
