# A mended hanger's old damage was taken for its home

**Found by** a model testing the fixes 9f3fab6 and e24e335. Both cases came with them: before, the alarm stood.

**How it showed.**

1. A hanger began slack among the cables, was mended unlisted, fell half way, and went slack again. Its alarm cleared.
2. In one wide crowd, a hanger was mended, failed again two rounds later, and then read its first, damaged value. Its alarm cleared.

**Cause.** A sensor had been saved at two places, and the rules chose one: the first after a leap into another crowd, the last after a leap within
one, and both after a leap just before the listing. Each choice is wrong for the mirror image of the story that it was made for.

**Fix.** No choice is made. A sensor's first saved value is its anchor, and moves with its crowd. One that has rested 2 d from there, or is listed
from there, has two possible homes. Its alarm stands, and asks for a reset. A leap passes for a load's only if other sensors shared it and are back.
The anchor replaces the kept and the disputed values of [the earlier fix](unlisted-leap-moved-home.md).

**Cost.** A gauge that moved unlisted needs a reset after its repair. So does one that failed under a lorry, if no neighbour's value was saved then.

| site | alarms that stand on sound gauges, before | after | sites with a false clear, before | after |
|---|---|---|---|---|
| `StraySite`, 300 seeds | 74 | 96 | 113 | 0 |
| `NearSite`, 150 seeds | 6 | 45 | 0 | 0 |
| `DamagedSite`, 150 | 54 | 64 | 0 | 0 |
| `HarshSite`, 150 | 70 | 73 | 0 | 0 |
| `UnseenSite`, 150 | 160 | 163 | 0 | 0 |
| `WideSite`, 150 | 1 | 1 | 0 | 0 |

On the same saved rounds, the active alarms went from 87 to 93 after 311 rounds of `steady`, from 49 to 56 after 242 of `drift`, and stayed at 5 on the bridge.
In fresh runs of 480 rounds, with the fixes for resets and for [hangers that go slack](slack-hanger-not-raised-again.md) too, they went from 88 to 103 on `steady`
and from 85 to 106 on `drift`. Those that ask for a reset went from 7 to 18, and from 16 to 39.

**Tests.** `test_a_hanger_that_began_slack_among_the_cables_and_was_mended_has_no_home_there`, the next, and the seeds of `StraySite`, in
`tests/alarms/test_proof.py`. The test of a hanger that fails under a lorry had loaded that hanger alone, which is case 2 with other numbers.
At 2.25 d it now loads the neighbours too, and the lone leap must stand.

**Attempts that failed.** At first an anchor was given up whenever no crowd was left at its place, as after a load. A hanger that left only k
others behind then had its home among the deck. Now only an anchor that has not outlasted a load is given up: see
`test_a_hanger_that_leaves_no_crowd_behind_has_no_home_where_it_went`.
