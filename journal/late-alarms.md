# One count for rounds and late verdicts

In 0.4.0 a round went through the rules, and a late verdict through a throwaway copy of some of them. That copy assumed that late ticks come
once each, rising and close together. It was built for a rare partition, but behind a feed one slow logger makes every verdict on its sensors late.
Models that tested the paging found a dozen ways in which damage then raised no alarm.

## Options

| option | for | against |
|---|---|---|
| Feed late verdicts to the rounds' counters as they come | Least code | A backlog that follows live rounds is counted out of order. Live sound rounds take back its listings, and a second failure merges with the first |
| Keep a window of verdicts, and judge it again | Exact within the window | Any bound on its size lets one sensor's flood push out another's evidence. That was the fault of 0.4.0's streaks |
| Read the neighbouring rounds from the log | No memory | A lone station's forecast has no log, and a round that is given up would change what is found |
| **A track for each suspect sensor** | Its size depends on that sensor alone. In time it gives what the counters gave | About 500 lines |

## What was built

- `chronology.py` gives each verdict an instant, and remembers whom the verdicts of each instant have covered. So a reading counts once, and a
  verdict that covers less than its round adds nothing.
- `tracks.py` keeps a sensor's presences and the absences around them, and reads them in order. It serves outliers, each limit, growth beyond a limit and both
  absences. A *spell* is told once. A late verdict can complete a spell, split a told one, or overrule an uncertain listing.
- Growth is judged along a trail of listings, [in the order of their times](growth-in-order.md).
- A limit alarm only groups its sensors. Their state is in their tracks.
- A latch records the round or note of its last rise, relapse and listing. An action names the `round` and `notes` of the list that was seen.

## Choices

- **A relapse of any size raises an acknowledged alarm again.** 0.4.0 wanted 4 d, so a second slight failure paged nobody until a reset. A gauge that
  flickers now pages again after each acknowledgement, as it already did after each reset. One that nobody has acknowledged stays silent.
- **After a reset, readings that nobody had seen count from nothing.** A backlog that only repeats known listings raises nothing. One that goes on with the same damage
  raises a new alarm. Taking it for the old spell would have hidden a worse strike within it.
- **Only a feed's uncertain listings wait.** The first try held back every uncertain listing of an unmoved sensor. Over 50 seeded meshes then lacked an alarm at
  `on_rounds`, and a mesh's missing readings never come. A fed verdict now says in its `reason` that records may follow.
- **`disproved` rides on a `hidden` event.** A station of 0.4.0 cannot read a new kind of event, and both releases share a log during an upgrade.
- **An action with `round` but without `notes` is refused** if the alarm changed between that round and the next, as nothing says which came first.

## Upgrading

A checkpoint keeps the fields that 0.4.0 needs to follow the active alarms. When a station first judges from one of 0.4.0, or from a converted log, its counts and alarms become tracks.
Where the new rules would have found other events, the saved ones overrule them, as before. The judge now keeps its counts through that.

## Bounds

Coverage is remembered for 16,384 ranges, a track for 64 runs, or 256 while its alarm can be disproved, or five weeks, and a trail for 24 times `on_rounds`. Beyond that a
spell that straddles the forgotten part is counted apart on each side.

## Cost

Made-up rounds of 6,000 sensors, in CPU time on a busy machine, one run each:

| rounds | 0.4.0 | now | checkpoint, before and now |
|---|---|---|---|
| Quiet | 0.1 ms | 0.1 ms | 0.1 and 0.2 KB |
| 15 unreached, 30 uncertain outliers, 400 values | 2.7 ms | 4.5 ms | 9 and 49 KB |
| 10 outliers, all values | 37 ms | 24 ms | 5 and 14 KB |

## Evidence

`python -m benchmarks.late_alarms` splits 18 sensors' records among three loggers or gateways. It delays, repeats, reverses and shuffles them, changes clocks,
restarts the judge, and lets operators act on old lists. Each spell of the true values must page or meet an alarm that still awaits an operator, growth must rise,
no action may cover an unseen rise, and no false alarm may stand unmarked.

It found seven faults in the first versions: a resettable alarm forgot the listings that could disprove it; a rise for growth showed another reading than the worse one;
a relapse that came with growth kept the earlier spell's size, which hid later growth, in time too; a backlog was measured against a size that no page had shown;
a late relapse left later listings the size of the spell before; a shuffled backlog pushed its worse listings out of the trail; and a track was dropped while uncertain listings still held two spells together.

A model that had not written the rules then tested them on running clusters, and found eight faults that those seeds had passed. Their files in `bugs/` link here.
The generator was then made stricter. A reset excuses a missing page only if the listings that its operator had not seen make no spell. Growth must rise even if the alarm
still awaits an operator, or the rise before it showed about as much. A page may wait for `off_rounds` or `unreached_rounds`, where it had ten rounds more.

It makes no revision and no second record. For growth beyond a limit it takes any rise of the shared alarm that follows the records. It excuses a missed spell while the alarm awaits an operator, and a false alarm that was reset while `uncertain`.

The promise check cannot see between which rounds a late verdict was saved. For a sensor that one touches, it demands an alarm of every kind for each spell, a run of listings for each rise,
a limit's timing by the rounds alone, the first rise for a doubled distance, and `off_rounds` sound rounds before a shared alarm ends. It still takes from the events each later rise, growth by value or across a revision,
when such an alarm can be reset, an end that comes too late, and the end of a shared alarm that a late verdict raised.

## A value that waited through an acknowledgement

Seed 49002908, crowded and swinging, was reported as an overshoot without a page. The checker was wrong. The value came, and waited for `off_rounds`. An operator acknowledged the alarm meanwhile,
and it then paged, showing a graver sensor. The same value came twice more before the next acknowledgement, and rightly paged nobody.
The checker now goes by the last act before the record, and counts a value that was still waiting at that act, if the very next page came within `off_rounds`.
With the growth of late verdicts switched off, the old and the new check each found it on 2 of 143 seeds. Neither found, on 225, an acknowledgement that forgets no shown value. So this check is weak either way.

## The last seeds

Seeds 48000000 to 48003249 found [one fault](bugs/a-shelf-made-a-sensor-wait-twice.md). After its fix, 5,000 more from 49000000 were played, a quarter each plain, crowded, swinging and both.
One of them failed, 49002908. There the check was wrong and was widened, so it is weak on a limit's growth under careless operators.
