# A flood of 60,000 alarms moves the lead, and the list gets 503

**Found by** a model testing under load.

**How it shows.** A feed of 61,000 sensors raised 60,000 alarms in one round, at three real stations with a webhook. Each row is one run on a shared machine.

| CPU | `/api/alarms` first listed them after | the lead moved | pages |
|---|---|---|---|
| Not limited | 20 s | Never | Half within 30 s, and all within 60 s |
| Two cores for all processes | 26 to 45 s | Twice | 28,000 within 90 s |

**Cause.** Judging, saving and filing the events takes that long. Meanwhile a station answers 503, as an old list would look like calm. A leader whose alarms have lagged for 15 s gives way to a station that is ahead of it.

**Why nothing was changed.** Both are the documented answers to a slow station. Every station then listed all 60,000, and each round was saved within 7 s. Only faster code would shorten the wait.
