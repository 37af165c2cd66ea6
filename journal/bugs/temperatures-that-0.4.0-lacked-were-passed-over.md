# Mended temperatures that 0.4.0 had lacked were passed over

**Found by.** A model testing downloads.

**How it showed.** 0.4.0 played three hours without temperatures. The next download had them, and 18 readings were passed over unasked.

**Cause.** An equal checksum was taken as proof, though it covers no temperature and no range.

**Fix.** The leader also tells how many readings such a round can have had. A record that now has more is in doubt.

**Cost.** Each of those rounds takes one more number on the wire.

**Test.** `test_temperatures_that_an_earlier_release_lacked_are_asked_about_once_mended`.

**Still open.** A file that has only grown is not held against those rounds, as a host can join it before the leader has sent them.
