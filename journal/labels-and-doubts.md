# Labels, zones and what a file cannot show

## The problem

Three known issues had one cause: a file said something that the reader did not understand, and the reader went on with a note or without one. A rare unit
was "taken to mean" the channel's. A heading's unclear zone gave way to any `time_zone`. And `P1 (b)` was read as `P1`. The product's own export was a fourth case: its
column `values_are` was not read, so zeroed values were zeroed again, and a sound structure raised alarms.

## What was chosen

What a file says must agree with the site, or be listed as meaning nothing.

| the file says | options | chosen |
|---|---|---|
| Another label than the channel's unit | A longer list of known units, which has no end; or a refusal | The refusal. `ignore_units` can name a whole row by its first cell, since a row of dates or names changes with each download |
| A label in a heading that is no unit | Ask only if the other headings lack such labels, which spares `H1 (north)` but guesses; or always ask | Always. The message lists every such label, so it costs one line of `site.toml` |
| An unclear zone | Exempt a `time_zone` that is an offset, as an old test did; or hold every zone against it | Every zone. Letters are looked up in the zone database, and a number may have either sign |
| Its values are zeroed | Add the zero back, though it may be another revision's; or refuse where a sensor has a baseline | The refusal |

Labels are checked where a file is placed or grows, and by `check` and `run`. They are not checked in the reader, which would take the readings from a log that already plays the file.

`tune` knew its own limits by a comment, and so replaced one whose value had been edited. The comment now has the value. One from an earlier release has none, and is replaced as before.

## Two truths

**A few jittered records.** Records at 0, 255 and 511 s were given rounds of 240 s, though their logger had 300. The reader now asks if, among fewer than four gaps, none is
within 1% of the interval. Asking if any gap was further off failed on daily records across the end of summer time. Records at 0, 240 and 481 s still get 240 s,
as only the user can know that they come from a slower logger with a wild clock. [Sites](../docs/sites.md#times) says to set the interval for short downloads.

**`tune` without a sound period.** One gauge reads 1 below a channel that is spread evenly over 20. It may be the sound edge of that channel, or have been slightly cracked
before the first record. Another stands far from the rest throughout. It may be broken, or have been fitted with a far zero. The readings are the same under either truth.
Refusing to suggest anything without a sound period would stop every site that has none, the built-in bridge among them. So `tune` names the sensors that it flags, says what it has assumed,
and takes the answer as `--sound-from` and `--sound-to`. [Choosing the query](../docs/choosing-the-query.md#a-period-that-is-known-to-be-sound) states the limit.
