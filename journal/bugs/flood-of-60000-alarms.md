# A flood of 60,000 alarms moves the lead, and the list gets 503

**Found by** a model testing under load.

**How it shows.** A feed of 61,000 sensors raised 60,000 alarms in one round, at three real stations with a webhook. Each row is one run on a shared machine.

| CPU | `/api/alarms` first listed them after | the lead moved | pages |
|---|---|---|---|
| Not limited | 20 s | Never | Half within 30 s, and all within 60 s |
| Two cores for all processes | 26 to 45 s | Twice | 28,000 within 90 s |

**Cause.** Judging, saving and filing the events takes that long. Meanwhile a station answers 503, as an old list would look like calm. A leader whose alarms have lagged for 15 s gives way to a station that is ahead of it.

**Why that stays.** Both are the documented answers to a slow station. Every station then listed all 60,000, and each round was saved within 7 s. Only faster code would shorten the wait.

**What else it holds up.** In three more runs, rounds went on every 30 s, and one more sensor failed in the next. Each round was saved within 4 s, and status and rounds were served within about 2 s.
`/metrics` took up to 17 s, and the list gave 503 for a few seconds after each round. The webhook got every alarm in order, the first after 27 s and the later one after 115 s.

**Fixed for Alertmanager.** It showed no alert until 89 s had passed. A station read all the alarms before it sent any, and began again whenever a round took over 2 s to judge. On a slower machine it would never have sent one.
It now sends each 500 as it reads them, and waits for a round instead of beginning again. Ten thousand alerts then fired after 24 s, and all after 60 s.

**Test.** `test_a_flood_reaches_alertmanager_though_no_pause_between_rounds_is_long_enough_to_read_it`.
