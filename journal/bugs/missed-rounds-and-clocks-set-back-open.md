# After the clocks were set back, a lone station that had missed rounds loses its verdicts

**Found by** a model testing the stations.

**How it showed.** Station c went down three rounds before the others. It came back first, with real gateways, and with every clock 120 s behind the log.
When the others returned, none of its 17 exact verdicts beyond the log's end was saved. They are kept apart as late.

**Cause.** It gave the numbers of the missed rounds again, with earlier times. That is just how a station looks whose numbers were later given anew by a
pair. So `Intake.saved` drops all its drafts that precede the log's end, to keep readings in order.

**Open.** Its drafts also precede the last round that it had itself, which could tell the cases apart. But the leader passes over such drafts too, while their
holder is behind. Both rules would have to change together.

**Test.** `test_verdicts_from_after_the_clocks_were_set_back_are_saved_though_their_station_missed_rounds`, a known issue if any were missed.

**Attempts that failed.** None was made. [The last change](restart-dropped-rounds-after-clocks-went-back.md) to these rules mended a bug that the one before had caused.
