# A gateway's neighbours that had lost their links to it kept dropping out for hours

**Found by.** A model testing the mesh.

**How it showed.** In a grid of 100 sensors, 14 of the gateway's 28 neighbours stopped hearing it, while it still heard them. They went missing
for 9 to 15 rounds at a time, again and again for over two hours, and raised `unreached` alarms. With links that were dead both ways it was rarer.

**Cause.** They kept their seats on the dead links. A child whose gateway is silent takes it for absent and goes to rest, as soon as its own value
is once left over in the fallback. For eight rounds only the gateway then hails it, which it cannot hear. And nothing ended the shift.
The gateway got each value in its cell, so it counted no strain, and each frame that it heard made it forget the child's complaints.

**Fix.** A child that is heard in every round, and whose complaints show that six or more first tries in a row went unconfirmed, is *deaf*.
Its link counts as dead, like that of a silent child. A dead link to any child ends the shift after 30 rounds, unless links fade or the last schedule was made knowing of it.

From 30 minutes after the cut, the finder's three seeds had 106, 79 and 61 partial rounds of 167. They now have none, and nor have its two seeds with links dead both ways.
Nor have seven fresh seeds of each kind. The spells of the first half hour remain.

**Cost.** A schedule comes early once a link from the gateway to a child has been dead for 30 rounds. A one-way fault of 24 rounds can be enough, as no child reports that it hears again.
The reference sites were not scored.

**Tests.** In `tests/mesh/firmware/test_one_way_links.py`: `test_neighbours_that_no_longer_hear_their_gateway_stop_dropping_out` and
`test_one_dead_link_of_the_gateway_ends_one_shift_if_it_lasts`.

**Attempts that failed.** Each made `Sensor._misses_its_gateway` slower for a sensor that has a helper, and so kept the mesh awake when its gateway later died.
The last column is for 60 sensors, on the two seeds of four that differed.

| such a sensor rests | readings lost from 30 rounds after the cut, seeds 1 and 2 | sensors awake 28 rounds after the gateway's death |
|---|---|---|
| as before | 182 in 150 rounds on seed 1 | 0 and 0 |
| never | 0 and 0 in 120 rounds | 58 and 52 |
| only if it is not `ATTACHED` | 10 and 9 in 150 rounds | 58 and 51 |
| only if its value is left over twice running | 41 and 18 in 150 rounds | 38 and 30 |
| only if that happens twice in four rounds | 87 and 18 in 150 rounds | 8 and 19 |

**A second fault.** At 7c8d1214 the new schedule seats one to four of the deaf on the gateway on five seeds of six. At 2c98d2ff it did so on one.
Their links were not known to be dead when it was made, and no further schedule had started by round 160. No reading is lost on any of those seeds.
The gateway watches only the links to its children. So the planner replaced the deaf children with neighbours that had not been tried, half of which were deaf too.
The children are a sample of all its links. Once two or more, and a quarter of them, are dead, each unused link counts as dead with that same chance.
No deaf sensor is then seated there on any of eight seeds. A census would tell more, but costs every sensor charge and the schedule 30 rounds. It was not tried.
