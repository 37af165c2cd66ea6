# A lagging station paged a sound gauge for want of its peers

**Found by** a model that once saw a sound reading sent as `unsaved_raised` behind a backlog. That run was not kept, so this is one way to get there, and may not have been its way.

**How it showed.** The last ten rounds of a backlog lacked the logger of a gauge's twins. The index paged nothing. [The fallback](../paging-without-the-index.md) paged the gauge as an uncertain outlier.

**Cause.** A late logger's last readings stand in as peers for an hour. The fallback had passed over the rounds that held them.

**Fix.** If one of the last 120 rounds that it passes over has more readings than the first that it keeps, it judges the fullest of them too. No count goes across that round.

**Not built.** Holding back uncertain outliers until the index has caught up would silence a site with one dead logger for as long.

**Cost.** It decodes up to 120 more verdicts, and judges one more, at each cut. Two loggers that are never in one round can still leave a gauge without peers.

**Test.** `test_a_sound_gauge_does_not_page_though_it_passes_over_its_late_twins_last_readings`.
