# Repeats of held records

## The problem

A record that is dated ahead is held, as it would make all later ones late. Loggers send records again, in overlapping uploads or after a reconnection. If the
repeat comes once that time is near, it looks sound, and a value from long before is judged as the present one.

0.4.1 kept a digest of each held *line*, and three guesses to let a corrected logger's true records through. A record of under three values was not remembered,
a line that was appended to the same file was no repeat, and a digest was forgotten once a true record with its values had come. Three known issues remained. In
one a false record was judged, and in two a true one never was.

## The options

| what makes a repeat | result |
|---|---|
| The sensor and the time | After a clock is set back, true records have times that were held, and would all be held too |
| The line's text, with the three guesses | Fails in both directions, and misses a repeat that comes in another form |
| Sensor, time and value, for each reading by itself | A steady gauge often repeats a value, so most of a corrected wide logger's lines would lose some readings. Not built |
| **Sensor, time and value, if all of a line's readings match** | Chosen. The three known issues end, two of them by a release |

## Two truths

A logger's clock was an hour fast, and has been corrected. An hour later it sends `09:00, H1, 600`, as it did before. Either it has sent its buffer again, or
H1 reads 600 again. The bytes are the same. Likewise, a record that lay ahead until the feed's machine was rebooted either had a fast logger, or a slow machine
whose clock the reboot has set. In both cases the feed holds the record, and `oddspan held --release` lets an operator say which it was.

The price is that a corrected logger with steady gauges and one value a line has some true records held, for as long as its clock had been fast. 0.4.1 let most of
those pass by its guesses.

## Two details

- **What is remembered must follow the held lines.** If `time_zone` ends a logger's lead, its lines move back an hour, and their former times must be forgotten.
  So the table is built anew whenever all held lines are read again. The old rows still count for new lines until that is done.
- **Dropping a line must not free its repeats.** So the rows of dropped lines stay.

The command writes to `feed.sqlite` itself, and the running feed notices by SQLite's `data_version`. That needs no message, and works while the feed is down.
