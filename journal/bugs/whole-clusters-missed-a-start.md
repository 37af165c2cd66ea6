# Whole clusters missed the start of their schedule

**Found by** the mesh's tests.

**How it showed.** A gateway set a start, and died before it had announced that. Back after the start, it took the new schedule to be serving.
A mesh of 130 then ran on two schedules for 45 rounds, and some rounds lacked up to 31 sensors. One of 800 still did after 55 rounds.

**Cause.** The gateway sent a route again only to a sensor that complained of its seat. A sensor whose parent had also missed the start had nothing to complain of.

**Fix.** Each report's label names its schedule. If that is a former one, the gateway sends their routes again to all the sensors that it counts.
The mesh of 130 is then on one schedule within seven rounds, and that of 800 within about twenty.

**Cost.** Those routes. They arrive in any order, which cost the mesh of 800 about as many readings after a power cut as before, and a quarter fewer after the gateway's death alone.

**Test.** `test_a_mesh_is_on_one_schedule_20_rounds_after_an_outage_that_cut_an_announcement`.
