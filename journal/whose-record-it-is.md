# Whose record it is

## The problem

The feed of 0.5.0 worked out when it read a piece what it had known when the piece came. It found a message's source by the present topics, and a file's header by its
base name. It did not look at a device's EUI at all. Seven bugs came from that, and each saved a value as another sensor's or lost it without a word.

## The source

| option | result |
|---|---|
| The present patterns decide, as in 0.5.0 | A queue under a former topic is read by guess, or by a wider source |
| The name at arrival decides for good | A narrower source, or two corrected `paths`, could not read what was held. The manual promises that |
| The name at arrival decides, until a source comes to fit that did not fit then | Chosen |
| Refuse two sources with one pattern | Saved revisions may have them, and must open |
| Give each source its own session, and drop what its session did not bring | A new source's session lacks the older queue, so that would be lost |

These were weighed against the cases in `tests/feed/test_claims.py`, and only the chosen one was built. A piece's *claim* lists its owners, all sources that fitted it, and those that have had a copy.
Without the last, a record that two sources hold would double at each restart. The piece is copied when it is read, so the spool stores its bytes once.

The spool's step 15 gives each file's piece the source that its name already had. A message of 0.5.0 has no claim, and goes by the present patterns as before.

## The header

A file without a header takes the last of its *stream*, so all depends on which files share one. Now they must have one name and one folder, where dated folders do not count.
A folder such as `01` or `2041` is no date, as it may be a logger's number. A rotated copy belongs to the nearest file with its name. If that is in another folder or the name has a
number, and other content lies there already, a like file must once have had the stream's content.

I first meant to give each file a pointer to the one before it by modification time. That would have cured seed 79190085 too. But a writer's clock can be set back, and `touch` reorders
old copies, so it swaps one guess for another. The seed's cause was narrower: a head alone was taken as proof.

The trials gained loggers whose files have one name. 0.5.0 fails 8 of the seeds 500 to 529 with them, two of those for its zeros, and my first design none of 200 fresh ones.
It then failed 5 of the next 145: a logger showed only a rotated copy at first, and its namesake's headed file joined that copy's stream. A file with a header now joins none in another folder.

Two guesses remained at first, and [were deleted later](bugs/a-new-logger-got-the-header-of-a-copy.md): that a lone copy in a neighbouring folder is a headless file's archive, and that every further numbered file is a copy.

## The writer

A LoRaWAN uplink names its device's EUI. Judging both of two namesakes would need a writer in each cell of each round, and would page for the stranger's values. Holding only the newer one
would hold each replacement, and might hold the true one. So both are held while they send in turn, and the sensor's `unreached` alarm brings an operator.

## What it cost

`python -m benchmarks.feed_reading` gave these microseconds a record, as the least of four runs beside 0.5.0's. The machine was busy, and single runs differed by up to 90%.

| form | 0.5.0 | now |
|---|---|---|
| `long` | 9.0 | 10.0 |
| `flat` | 51 | 71 |
| `chirpstack` | 54 | 76 |
| `fast` | 34 | 40 |

A query for each uplink's device had made `chirpstack` twice as slow, so the devices are kept in memory.
