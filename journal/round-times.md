# The time of a round

## The problem

A round's time was the log's start plus its number times the round's length. No clock could disturb that, and it was
wrong twice over: readings from July were dated January, and after `up` was stopped for two minutes every later round
was 104 s early.

## Where the time is kept

| option | verdict |
|---|---|
| Refuse as many rounds as the standstill lasted | Keeps the formula, but plays no readings for those rounds, and a month's stop is 86,400 records |
| A note for each gap | Finding a time is then free. But a station without a pair cannot save a note, and its pending rounds need their times through several standstills |
| **In the round** | 1 byte a round, and 8 more with a time. The digest covers it. Old rounds have none, and keep the formula |

The price is that an alarm's times must be read from its rounds: 0.4 ms for each round that is not cached, so 0.4 s
at worst for a page of 1,000 events. The other two were not built.

## Whose clock

The leader's alone would let one machine misdate rounds for good. So would the host's. Each station and one host
therefore note when the round began, and the middle one counts.

The first idea was to estimate each machine's offset from the messages that it sends. A station that wakes from a
pause reads seconds-old messages as new, and would find all the others wrong by the length of its pause. Votes on a
single event need no offsets, and a paused station is simply one more wrong clock.

The second idea was to spare the stations' beats, and let the leader choose between itself and the host by which
better continues the log. After a stop of 120 s, a clock that is 60 s slow continues it better than the truth does,
and would win from then on. That rule remains only for ties.

The host says how long ago the round began, and stations do not work it out from the slot. After a pause a host makes
up a round at once, so its slot would date readings to a moment when it was not running.

A host can stop exactly at a round's first slot, and then plays that round after the standstill. So a round is sighted
again once its readings are taken.

## What is left

Times are not forced to rise. If they were, a log that was once played at 60 times real time, or made by a wrong
clock, would stay wrong for good.
