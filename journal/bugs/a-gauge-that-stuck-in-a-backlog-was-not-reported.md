# A gauge that stuck amid a backlog was never reported

**Found by** a model testing the feed. It was never released.

**How it showed.** A gauge stuck for six hours while the feed was down. A live overload passed over that backlog, and no `stuck` alarm rose. Learning skipped those readings too.

**Cause.** A gauge's readings count only in their order, and the live round had counted first.

**Fix and cost.** A reading that is judged ahead of its gauge's backlog counts once that has been judged. So such a gauge that sticks meanwhile is reported that much later.

**What failed.** At first all gauges waited for any backlog. A logger whose clock was a day slow then held up the others' reports for good.

**Test.** `test_a_gauge_that_stuck_in_a_backlog_is_reported_though_an_overload_has_passed_over_that`.
