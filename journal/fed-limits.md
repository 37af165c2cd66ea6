# Holding every fed record against the limits

## The problem

A feed judged only each round's nearest record, and only once the round had all its records. Two runs on real processes showed what that costs.

- A logger at 1 Hz recorded ten seconds beyond `high_high`, between two rounds. Nothing was raised, and nothing warned.
- With `late_seconds = 3700` for an hourly logger, a live logger's overload had raised nothing after 15 minutes.

## How such a record reaches the log

| option | why not |
|---|---|
| Each record beyond a limit is a verdict | 100 Hz gives 3,000 verdicts a round for as long as a member stays overloaded |
| The round takes each sensor's furthest record | It would compare readings of different times, so one lorry makes outliers. And the later half of a round's records come after its verdict |
| Late verdicts only, which may precede their round | One mechanism for both cases, and no partial rounds. But a station of 0.4.1 would save such a verdict as a round, and skip the waiting ones. An empty log has no round for an alarm to refer to |
| **The round stops waiting, and its other records give late verdicts of peaks** | Chosen. Both are verdicts that 0.4.1 already reads |

The first half mends the hourly case by itself, and the second the fast one. `feed/peaks.py` has the rules.

## What keeps the log small

A round stops waiting at once only for the first record beyond each limit of each channel, and only if its sensor was within that limit a round earlier.
Otherwise a burst of 6,000 messages would give a verdict for each step that reads some. A verdict of peaks needs a new limit, or a new furthest value in the
sensor's unbroken run. For a noisy logger that stays beyond a limit, the number of those grows with the logarithm of the time.

These are for an hour of eight sensors in rounds of 30 s, of which one stays beyond `high`. The records were made up, with Gaussian noise.

| the other seven | rate | verdicts for 121 rounds | bytes |
|---|---|---|---|
| Stay within the limit | 1 Hz | 128 | 9,627 |
| | 100 Hz | 125 | 9,431 |
| Lie 3.3 standard deviations within it, and so keep crossing it | 1 Hz | 140 | 11,956 |
| | 100 Hz | 392 | 49,267 |

A logger that an event wakes for a few seconds had been another flood, and an older one. It was fast in only one round, so each of its records passed for that of a
clock that had been set back, and gave a verdict of its own. More than four such records in a round now count as a fast logger's.

## What went wrong on the way

- **The awaited logger's sensors paged as `unreached`.** A round that stops waiting lacks them, and ten such rounds raise that alarm. A reason on the whole verdict
  would have blinded the alarm for all sensors while any overload lasts. So a verdict names its `awaited` sensors: those that are within their lateness, and have
  not been silent for longer than that.
- **They still paged.** The log saved a batch's late verdicts before its rounds, so a verdict of peaks came before its own round, and passed for the first word on
  it. Only real processes showed that, as the trials' stand-in saves verdicts in order. A feed's late verdict now follows its round.
- **One urgent record was used up twice,** first by its round and then by its peaks, which then waited. They now count apart.

## What it costs

- A round that stops waiting for a fast logger takes the record at hand, which can be up to half a round before the nearest.
- A peak bears its round's time. One verdict holds many sensors' peaks, and has one time.
- A new `feed.sqlite` cannot tell which peaks the log has. If its sources still hold a fast logger's old overloads, some may be saved again.

`harness/limit_trials.py` holds each record against the limits by itself. It checks what is listed and when, each run's peak, and the number of verdicts.
