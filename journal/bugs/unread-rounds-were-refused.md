# Rounds that lay unread in the spool were refused

**Found by** a model testing the feed. It was never released.

**How it showed.** After a stop of two hours, a live overload had 222 of 246 rounds saved as `refused`, and paged 6,000 sensors as `unreached`. So did a logger's whole table, downloaded again, without any overload.
Another logger's overload paged an unread logger as `unreached`.

**Cause.** A backlog's end is read first. The rounds before it had no records yet, and looked like a true gap.

**Fix and cost.** Rounds stop at the first place that an unread backlog may fill. A new overload beyond it passes over them, so they give late verdicts, and a report counts their time as an outage.
A sensor is awaited until its backlog has been read up to the round.

**Test.** `test_a_live_overload_has_no_round_of_an_unread_backlog_refused`, and the telling `leap`.
