# A download that completes a played round is asked about (open)

**Found by.** A model fixing downloads.

**How it showed.** Of 500 seeded series of four sound downloads, with gaps and cut at any second, 63 got a question. All had fast or
staggered loggers. Before the readings' own times were compared, 115 did, and 41 others played a reading twice.

**Cause.** A file that is cut inside a round has that round played without the later rows. A file that has them shows a reading which no
round has judged, or lacks the played record.

**Fix.** None yet. The question loses nothing, but it stops the hosts. That round would have to be played again with only its new readings.

**Cost.** None.

**Test.** `test_a_download_that_completes_the_last_played_round_goes_on_unasked` is expected to fail. So is
`test_a_file_of_staggered_loggers_that_has_only_grown_goes_on_unasked`, where each scan straddles two rounds and so every download is asked about.

**Attempts that failed.** None was built. A round of only the new readings would judge part of a channel by itself, which
[lists sound gauges as outliers](one-scan-was-split-into-rounds.md).
