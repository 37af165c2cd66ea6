# One slow clock gave a backlog the new zero

**Found by** the model that fixed the feed, by reading, and by a model testing the feed.

**How it showed.** With the feed's clock or one station's 60 s slow, an old gauge's last readings were saved 200 too low, and latched an alarm.

**Cause.** A station dated a revision by its own clock, and the feed moved that time back to its own clock's.

**Fix.** The stations' voted time dates a revision, and goes to the feed in each reply. The feed moves a revision's time back only if both that and its own clock are behind it.

**Cost.** None.

**Tests.** `test_a_feed_s_slow_clock_gives_a_backlog_no_new_zero`, `test_a_station_s_slow_clock_does_not_date_a_revision`.
