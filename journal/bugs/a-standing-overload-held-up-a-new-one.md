# A standing overload kept a new one behind a backlog

**Found by** a model testing the feed. It was never released.

**How it showed.** A broken gauge stood beyond `high_high`. After a week's stop, another gauge's first overload paged after 66 s, where it took 2 s without the broken one.

**Cause.** A backlog was not passed over if the log's last round had the same limit passed anywhere in the channel.

**Fix and cost.** That is spared only for the same sensor, and not if the round before shows it within the limit. So where many gauges hover at a limit, a long backlog always gives late verdicts.

**Tests.** `test_a_live_overload_waits_for_no_backlog_though_another_gauge_stands_beyond_its_limit` and `test_a_live_overload_waits_for_no_backlog_in_which_its_gauge_s_last_one_has_ended`.
