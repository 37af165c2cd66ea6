# Members that failed to where an alarmed one read paged nobody

**Found by** a model reading the project's own stated limits.

**How it showed.** One hanger was slack, and its alarm was acknowledged. Five more failed to the same value at once, and nothing paged.

**Cause.** A reading with k others near it is no outlier. So the five were never listed, and the first one's listing ended as if it had been mended.

**Fix.** The first saved value after a spell is compared with each listing that is kept of it, which include its peak. If the distance has fallen by half a threshold more than the sensor has moved, and by twice as much,
others have come to it. That counts as a relapse, and the alarm's `reason` says so. A revision between the two, or the return of sensors that all its listings lacked, explains the fall.
Unlike [the rule of 0.3.0](../latched-alarms.md), this one never ends an alarm.

**Attempts that failed.** A model testing the first version broke it in five ways. It read the value only after `off_rounds`, so a load or a revision in between hid the members, or made a repair page.
It missed members that came slowly. And it trusted a `certain` listing whose twins had had no reading.
The next version compared only the first and last listings, and so missed members that crept to a sensor whose own damage had grown.

**Cost.** [Heat or a load](heat-pages-as-failed-alike-open.md) that brings other members to the sensor for `off_rounds` pages too. An alarm that still awaits an operator does not page again.

**Test.** `test_members_that_fail_to_where_an_alarmed_one_reads_raise_an_alarm`, and `test_an_acknowledged_alarm_does_not_rise_when_something_else_ends_its_listing`.

**What stays open.** The rule needs the sensor to be watched. On a mesh, which only bounds an ordinary sensor's distance, it needs a listing of 1.5 d or more.
So it does behind a feed if the others creep, as only the first value after the spell is judged. `test_members_that_creep_to_a_slightly_damaged_one_raise_an_alarm` is expected to fail.
Taking an unknown distance for 0 made that test pass. But it claims that others have come when no verdict shows it, and gauges that traffic swings paged again, so it was not kept.
More than k members that stop over d short of the sensor leave it listed. Like any such group, only a limit sees them.
Once more than k members read alike, a further one changes no list and no watched value. The marked test's 70 verdicts were compared with those of a site where it stays sound. They differ only in the explanation, where one band counts 7 readings in place of 6. A sound member that a load brings there gives the very same readings, so no rule on distances can page the one and spare the other.
Limits do. `test_a_member_that_fails_to_where_a_failed_crowd_reads_raises_an_alarm` is expected to fail.

That count was then followed on two meshes of 600 sensors under slow heat. With six failed members and no further one it wandered between 2 and 6, and some rounds had no such band, so a rule on its rise pages falsely every few rounds.
Only a new maximum told the seventh member apart. Such a rule was not built: one sound crowd that passes through the band would page, and then blind it.
