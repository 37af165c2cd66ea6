# Shelves and works by the stations' clock

## The problem

Shelves and works went by the rounds' times alone. Those can leap, lag behind a slow logger, or wait in a backlog, so `leaps.py` and `works.py`
moved both to follow them. Five fixes had each added a case, and two bugs were open because a backlog and a slow clock left the same log:
[a backlog moved new shelves and works into the past](bugs/backlog-moves-shelves-and-works.md), and works that were planned ahead ended late behind a slow logger.

## Shelves

A shelf is about an operator's attention, so it should last by the wall clock. The leader saves a `ClockNote` when one has run out, as etcd's leader revokes a lease.

A round that is dated after the end also ends it, and so does the count of rounds that was expected. That was not the plan, which was notes alone. But:

- A site that is played fast has no clock but its rounds. A note would land some rounds late, and by the machine's speed.
- A lone station cannot save a note, and its pending rounds must not stay silenced.
- In a rolling upgrade the leader may be of the last release, which saves none.

The count replaces all moving of shelves: if the times go back, it still ends the shelf when it would have ended.

## Works

The first plan was the same: one note begins them and one ends them, and a verdict is excused if it is saved between the two.
Worked through by hand, that gives wrong answers with right clocks, where the old rule gave none:

| records | between two notes | by their dates | by their dates and the lag (chosen) |
|---|---|---|---|
| Live, with a right clock | Right | Right | Right |
| A backlog, as after the feed or the stations were down | A planned absence pages, and one from before the works is hidden | Right | Right |
| A logger that uploads once an hour | The same, for up to an hour at each end | Right | Right |
| Live, with a slow clock | Right | Late by the error | Right |
| Uploads with a slow clock | Wrong by up to the interval | Late by the error | Late by the error |

Works are about when a reading was taken, and not about when it came. So they keep their dates, and the note carries one more fact: how slow the records' clock is.
The leader measures that. A backlog has old dates too, but its lag shrinks from round to round, so the lag counts only when four rounds in a row have come equally late.
A round that lacks records has waited for them, and proves nothing. One prompt round disproves a lag.

`test_works_excuse_just_the_readings_taken_in_them_whatever_delays_the_records` draws outages, uploads, silent loggers and slow clocks, and holds each first alarm against the true times.

With real stations and a feed, two gauges were off during works that were planned ahead, and one stayed off. With the feed or all stations down throughout, 0.4.1 and this release both paged only that one, in the right round.
With the loggers an hour slow, 0.4.1 paged both during the works, and this release again only that one, in the right round.

**Two truths.** A logger that uploads at 13:00 what it dated up to 12:00 is either an hour slow or an hour behind with its uploads. Nothing in the records tells which, and the dates are believed.
The same holds for records that each take five minutes to come. There the clock is taken to be slow, as that is the commoner cause, and works end five minutes early.

Two other readings of the lag were tried later, each as a patch of a few lines. The works last ten minutes, and each absence is long enough to page.

| rule | records take 10 min: an earlier absence | the clock is 10 min slow: the planned absence | a slow clock and batches: a later absence | right clocks, batches that end 10 min before their upload | of the 40 seeds above |
|---|---|---|---|---|---|
| **Today's** | Hidden | Excused | Hidden | Right | All pass |
| [Excuse only what lies in the works by both clocks](patches/works-by-both-clocks.patch) | Pages | Pages wrongly | Hidden | Right | 23 fail |
| [Measure the lag at each batch's end](patches/lag-of-batches.patch) | Hidden | Excused | Pages | An earlier absence is hidden, and the planned one pages | All pass |

Each only moves the error to the other truth with the same records. Batches that end before their upload are common, as two loggers that upload in turn give them. A cure needs the source to declare its clock's error.

**Costs.** When a slow clock is set right, its first round seems to be ahead by the old lag, and ends the works that have less left. If the time of a played site goes back, works under way
stop excusing, and apply again when their dates come. Both page too much at worst.

## Restores

A restore ends the works that are under way, since their early end may be lost. They used to end with the backup's last round, so [the lost rounds paged their absences](bugs/restore-pages-excused-absences.md).
Now the end has the true time of the restore. If the works had in fact been ended early, a sensor that dropped out afterwards rises `unreached_rounds` after the restore.

## Upgrades

The last release passes over a note that it does not know, and takes over any saved event that it has not found itself. If its findings are saved first, the shelf is still there,
and the leader saves another note. So the note can be written in the release that introduces it. `Shelf` and `Booking` keep their stored form, and `legacy/leaps.py` has the old moves for logs up to 0.3.0.
