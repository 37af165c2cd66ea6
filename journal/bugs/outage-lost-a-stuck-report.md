# A short outage of the stations lost a mesh's `stuck` report

**Found by** a model testing the paging.

**How it showed.** A gauge stuck while the stations were down for twelve rounds. No alarm had risen 70 minutes later. A low battery's report went the same way.

**Cause.** A sensor sent its news twice, unconfirmed, and then only with its next regular report, up to two days later.

**Fix.** It repeats news that raises or ends an alarm whenever its age has doubled, from 8 rounds to 4,096. A gateway could have repeated it for nothing, but forgets when it restarts.

**Cost.** Up to ten more reports for each such news. After an outage, the alarm can come as much later again as the outage was long.

**Test.** `test_news_that_raises_an_alarm_is_told_again_after_an_outage_of_any_length`.
