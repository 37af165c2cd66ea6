# Which of the mesh's open issues are physics

## The problem
Eight known issues had been sorted as physics. Only those whose arithmetic leaves no room may become limits. These are sums on paper, and no new design was played.

| issue | arithmetic | physics? |
|---|---|---|
| A pin's value after a reboot | [The answers come after 25 s, and a pass takes 4.5 s](bugs/pin-without-a-value.md) | Yes, for answers that late |
| A shallow mesh passes a fifth of raw | [One frame for each sensor is 0.44 of raw over the mean hops](bugs/shallow-mesh-passes-a-fifth-open.md) | Below 2.2 hops |
| A query that lists nearly all of 6,000 | The test's readings need 24 bits each when sorted, and their names 12, or 27 KB in all. A relay has 7 KiB for others' messages. So the lists must come by four or more even branches | For a trunk with fewer branches |
| Weak links that fade | [The ways round a fade take 8.7 points of raw, on top of 12.7](bugs/fades-pass-a-fifth-of-raw.md) | Not shown. Those are measured costs, and no floor |
| A storm that loses half of the frames | A reading crosses about three hops of its cluster, so under 1% of loss needs nine tries on each. The two sweeps of the cells give a family of 15 eight. A hop of the trunk meets in one beat of four, or 28 slots, and six frames take 12 more. It has 34 | For this timetable. The round has the slots, but not with time for a call |
| A chain that loses 40% | A reading crosses 25 hops on average, so each may fail once in 2,500. That takes nine tries. A meeting takes 2.8 beats of 5 slots, and a hop has 18 | No. There is time on average, but none for bad luck |
| Snapshots on a young mesh of 300 | A named value takes about 3 bytes on each hop, where raw takes 57. So a snapshot adds 5 points to one round, or that much over the rounds that it is spread on | No. It could be spread further |
| `packed` with 600 sensors in the first rounds | [A summary has about 200 bytes or more, whatever it counts](bugs/packed-outlasts-a-small-bridge-open.md), and a reading's change takes one | Only near 200 sensors |

So all eight stay among the known issues.

## A sensor without frequencies 4 and 14
After 64 rounds, one neighbour sends it four trains in 24 rounds, and one such turn in four is on the moving frequency. The sensor then scans once in four trains' lengths, and tries that frequency in one round of three.
That is one chance in 288 rounds, or 2.4 hours, if it knows the frequency. If it has been off for long it must guess one of 14, and needs 34 hours.

To scan all 14 at each look would end the guess. It would raise a blind sensor's 1,750 µC a round to 21,000, against the 2,283 that three years allow, and a sensor cannot tell whether anybody is there to be heard. It was not built.

## A rebooted sensor with one working link
Eight plays were traced. The sensor was back within three trains whenever its one neighbour used frequency 4 or 14 in its first 64 rounds. In the two that failed, that neighbour had only been given the moving frequency.
After that each of 11 to 16 neighbours has a turn in 264 to 384 rounds. More turns would cost every dead sensor's neighbours the same, since the gateway cannot tell the two apart. Nothing was changed.
