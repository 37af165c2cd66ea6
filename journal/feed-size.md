# The feed keeps its guesses for undeclared sources, as they are few of its lines

## The problem

`feed/` had 5,769 lines in 0.4.1, and about 7,100 once sources were declared. Declarations were meant to make it smaller. The suspects were the search for rotated copies,
code for a running 0.4.0, logic that `readings/` also has, and guesses that a declaration replaces.

## What each deletion gives

Each was built by itself on a tree of 7,083 lines, and run against the 470 cases that test the reading of files and messages.

| deleted | lines | cases that fail | what users lose | kept |
|---|---|---|---|---|
| A second way to learn revision intervals, for a leader of 0.4.0 | about 50 | 0 | Nothing | Deleted |
| [The search for rotated copies](patches/feed-without-the-search-for-copies.patch) | 61 | 43 | 0.4.1 finds unread lines in another folder, in numbered copies and behind a link. They would be skipped, and silently unless the feed had been away | Yes |
| [Habits](patches/feed-without-habits.patch): what three records show of an undeclared logger's marks and dates | 146 | 9 | A logger that writes `01.04.2027` would be held from the first of the month on, so its alarms stop until someone sets `date_order` | Yes |

A warning that names the copy's glob needs the same search as reading it does. So only the version without that warning saves as much as 61 lines.

A search for unused names found none in `feed/`, `readings/` or `downloads/`, and one for five like lines found no pair. The two readers already share their numbers, dates, units and headings.
They differ where a whole file shows what a single line cannot, as for markers and autumn.

These were only counted by eye:

| deletion | lines | cost |
|---|---|---|
| All support for undeclared sources, which includes the two above | about 600 | Every `--feed` command line |
| Asking the log for forgotten readings | 110 | Very late records are compared with too few others |
| Emptying a former topic's queue | 60 | Its messages are lost |
| Dating held lines by the machine's uptime | 55 | An operator must release them after a clock is set |
| One schema in place of fourteen migrations | 45 | A new mechanism, on the only copy of unsaved records. [One migration for each release](source-size.md) was tried later, and taken back |

All of those together leave about 6,200 lines. I had expected the guesses to be a fifth of the package, and they are under a tenth. The growth since 0.4.1 is in features:
JSON and its presets, `add-source`, peaks, lateness, `held` and `recover-revisions`.

## The choice

Only what costs users nothing was deleted, and the fixes of [heads and hours](feed-heads-and-hours.md) took that back. A smaller feed needs fewer promises. The first to give up is `--feed` without a declaration, in a release that says so.
