# One huge slot number moved a station's clock to the site's end

**Found by.** A model reading the project's records.

**How it showed.** A report with a wild slot, pace or round made the station refuse every round up to it, and ignore
all later answers. The fuzz test had been changed to avoid that.

**Cause.** The greatest slot of any peer became the clock.

**Fix.** A leap of over 100 rounds within one connection is a bad message. So is a host's clock that is further on
than the log is old, by over 1,000 rounds; a real gateway is then started afresh. A peer that keeps to a wrong clock
within those bounds was still believed; see [the later fix](leaping-gateway-made-up-rounds.md).

**Test.** `test_one_huge_slot_does_not_move_the_clock` in `tests/station/test_clocks.py`, and
`tests/net/test_damaged_messages.py`.
