# Late verdicts beside an unread backlog paged `unreached`

**Found by** a model testing the feed. It was never released.

**How it showed.** An overload passed over 20 hours of two loggers. All gauges of the larger one paged as `unreached`, though no record was missing.

**Cause.** The last ten minutes gave late verdicts while that logger's file was still being read, and only a round listed such sensors as `awaited`.

**Fix and cost.** A late verdict lists them too, which takes a few bytes.

**Test.** `test_a_late_verdict_that_is_made_beside_an_unread_backlog_awaits_its_sensors`.
