# `tune` backtests what it writes

## The problem

`tune` judged a sample of the rounds by its own copy of the outliers' timer, under the first revision and without the limits that it kept.
It then said "It raises no alarm" of the whole record and of the whole file. Four bugs were that one sentence, each false for another reason.

## Options

| option | result |
|---|---|
| Teach its own timer limits, revisions and the whole record | Rejected. That is a second copy of the alarm rules, which would drift again |
| Say that the sentence holds only for the sample | Rejected. The engineer would still not know what the file does |
| **Choose with the quick timer, and take the sentence from a real backtest of the file as written** | Chosen |

The tables that compare thresholds and delays still come from the quick timer, since they need some dozens of settings. A test holds that timer to the stations' rules.

The backtest at once showed that an old test had asserted a false sentence. Settings chosen from 8 rounds of the built-in bridge flag sound sensors over its day.
The test now chooses from the whole day.

## Cost

On a day of 1,500 sensors, on a busy machine, `tune` took 9.1 and 9.8 s of CPU, where it had taken 4.2 and 2.8 s. Its memory is the same.
The backtest needs scratch room for one log.
