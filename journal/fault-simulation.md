# The fault simulation

## The problem
Each part had tests for its own faults. Nothing tried them together, or asked whether the whole comes back
afterwards. The promises most at risk span the parts: a subtree that changes parent while the station changes
too, or a host that returns with an old checkpoint to a mesh whose other half has moved on.

## What runs
`tests/soak` runs the real firmware on the real medium, inside the real `PacedHost`. Each station is the real
desk, conductor and keeper. Only time, threads, sockets and disks are replaced. The host's main loop is a
coroutine that the simulation resumes, so none of its logic is written a second time.

A seed picks a mesh of 2 to 150 sensors and 1 to 3 gateways, its readings and queries, 1 to 3 hosts, 2 or 3
stations, and 20 to 80 rounds of faults. Each seed leaves out some kinds of fault, so that the others go deeper.

| where | faults |
|---|---|
| mesh | a sensor, a relay, a region, a gateway or everything off and on, at any slot; mass reboots; links, nodes or the whole mesh lossy or dead; the mesh cut in two; bursts; loss in one direction or on some frequencies; a survey that is wrong from round 0; two thirds of a gateway's links dead; a dead zone that moves; repeated brownouts; battery changes, and batteries that run out |
| readings | gaps, steps, ties, stuck gauges, wild values, the 32-bit limits |
| hosts | killed, paused, cut off both ways or one, back with an old checkpoint or none; a slow network |
| stations | killed, paused, cut off both ways or one, two leaders, power lost in a write or everywhere; a full, slow, old, empty or corrupt disk, within the fault bound |

Every Decision, saved or not, is checked by brute force that shares no code with the product: the verdict over
the listed coverage, `certain`, that each listed sensor had power at second 0, and the counts of the stored
histogram. The histogram shows a miscount even where no verdict turns on it. Answers that do not add up are a
failure too, although the station would set them aside. The stations' harness checks that there is one gapless
log, synced on two disks.

Then the faults stop. On two seeds in five, links may stay bad for good, except those of a random forest that
leaves each sensor a way. Saving must resume within 15 s plus three rounds (of at least 5 s each). Within 150 rounds
there must be five complete rounds in a row, with every station caught up. The bound was set for the first
protocol, and the second is held to it. So are the baselines `classic` and `packed`.

## Making a small mesh behave like a large one
A mesh of 100 sensors ships its values to the gateway and decides in one pass, which would leave most of the
protocol untested. The simulation changes prices and limits, on which no verdict may depend.

A seed divides the firmware's limits by 1 to 40: the values that a sensor forwards, the least mesh that gets a
spine, and the numbers of missing sensors at which offers become open. Half of the seeds cut a shift to about 14
rounds. Passes are cheaper for the planner, and on two seeds in five it changes the plan whenever another is cheaper.

That last knob came from a planted bug. Without it, a stale plan that was merged showed on none of 30 seeds of a
small strip, and on 1 of 12 harsher ones. A plan goes stale only if it changes as a final call is lost.

## Planted bugs
The tests look for each of these on scenarios that favour it, and fail if 100 seeds do not show it.
`python -m benchmarks.soak --planted N` counts the ordinary seeds that show each.

| bug | first seen by |
|---|---|
| the gateway adds a named value that a summary has counted | counts against coverage |
| summaries of different passes are taken to be of the same readings | counts against coverage |
| a summary for an older plan is merged | each merge against the query that its parts were made for. Counts alone missed it on 100 seeds, though it arose on a third of them |
| a parent keeps a child's older, longer list of contributors | counts against coverage |
| the contributors of a summary that was left out are listed | counts against coverage |
| a sensor is counted by two gateways | the lists against the roster |
| silence means "unchanged" | a wrong verdict |
| every outlier is `certain` | `certain` |
| absent sensors get no beacons | no recovery |
| a restarted host replays slots | frames from a slot already lived |
| a host counts [frames that were lost](lost-hosts.md#three-ways-to-give-up-a-healthy-host) | the two hosts' counts |
| a skipped sync | served without two syncs |
| a vote before catching up | too few disks hold a saved round |

With the first protocol, lost frames that were counted left two hosts waiting for each other on one seed in five. With
the second, 100 seeds and several other mixes of faults showed no such wait, and we do not know why. So the
simulation now compares the two hosts' counts directly, which shows the bug before it does harm.

## What it found in the second protocol
The first 100 seeds, played without the cluster, failed 18 times. The first two rows are the only miscounts.

| symptom | cause | the rule now |
|---|---|---|
| a wrong list of contributors | a child took any call as proof that its parent had its last report, but the call may have cut that pass short | the call says whether the parent has it |
| the same, after that fix | siblings listen in one slot, and one took the other's call with its confirmation | a call counts only if addressed to the listener |
| the gateway crashed | booted after a tree's first step, it looked for a parent like a sensor | it sits that tree out |
| single sensors stayed away for 150 rounds | a blind search looked in 1 round of 16, and a helper's train came in 1 of 4: 85 rounds a hop | a search lasts 4 rounds, and rests grow slowly |
| the same, at a border | both gateways sent a helper in the same round, and the trains jammed each other every time | each gateway draws its round, and no target hears two of its helpers |
| two sensors were each other's parent | one missed a change of shift. Each one's radio acknowledged the other while listening for its parent | nobody adopts its own parent |
| a sensor with a good clock stayed away | it overheard a parent that had dropped it, so it never felt lost, and by then the gateway sent only beacons | one that has long had no way looks for beacons too |
| `classic` on a star never had a whole round | the oldest of the calls that shared a beat always won it | siblings take turns, and the gateway's leaves send their values |

As in the first protocol, the meshes that never recovered had a rule that does the same in every round.

The tests of promises about an absent gateway found more. Its return cost up to 5,680 of 6,000 sensors in a round. It
made open offers for sensors that its neighbours covered, aggregators whose own gateway was merely late took them, and
the robbed gateway did the same back. Now a sensor changes gateway only after it has ended a round without a way, and a
rebooted gateway waits to be told who is missing. With both, a return after 12 rounds cost nothing.

### Long runs
`python -m benchmarks.soak --rounds R --first-seed N`. No run has yet been as long as the first protocol's.

| commit | seeds | saved rounds | complete / partial / incomplete / refused | wrong, or crashed | not recovered | rounds to recover: median / p99 / most |
|---|---|---|---|---|---|---|
| ef1f8b3 | 10000 to 10533 | 29,958 | 9,135 / 14,193 / 342 / 6,288 | 0 | 1 seed | 2 / 60 / 136 |
| 4dc7e0b | 20000 to 20192 | 9,988 | 4,107 / 3,861 / 87 / 1,933 | 0 | 1 seed | 1 / 15 / 23 |

Two seeds in three had aggregators three hops out, and a quarter of the rounds took more than one query. The first
run's failure is the sensor with a good clock, above. The second's is open. Two sensors without the clock have only two
live links of eight or nine to the mesh, for good. The gateway draws each helper from all of their surveyed neighbours, and by then
they search in about one round of four, so a meeting can take hundreds of rounds. More trains or shorter rests would
mend it, at a cost in charge that we have not measured.

## What it found in the first protocol
We expected double counts. It found no lost or changed round, and its first 600,000 rounds showed no miscount. The
next 218,000 showed [one](lost-hosts.md#a-slot-lived-twice). Every other real bug was a crash or a mesh that never
came back, and the first run failed on 24 of 99 seeds. Requiring recovery found far more than checking verdicts did.

| symptom | cause |
|---|---|
| a sensor's firmware took a step in the past, on 8% of seeds | a wake-up was left over from the round of rejoining, and began at a stale slot |
| the gateway crashed | it released guests between listing the missing sensors and looking up their parents |
| with 120 s rounds, sensors lost the clock every round | a relay's tick and its parent's fell in one slot, so it only ever did one of them |
| two neighbours stayed unreached for ever at 2% loss | they chose the same doors to knock at in every round, and always collided |
| a woken sensor was never collected | the wake-up follows the call, the clock lasts four rounds, and the next call came 64 later |
| a tall trunk never got its orders | no repair fitted the round, and trunk stranded below absent nodes set everyone's times |
| every round was `incomplete` | the Finish came after the gateway had stopped waiting, so no plan was ever installed |
| a lost sensor was never woken | the last call named a reply slot beyond the round, and the wake-up follows the reply |
| `classic` on a star of 100 or more was always `incomplete` | siblings' replies were spaced so widely that a second pass did not fit |
| every round was refused after a storm | repairs had grown the trunk to 33 levels, so no pass fitted, not even one to shorten it |

Most of these are one kind: a rule that does the same in every round, so that what fails once fails for ever.
`classic` found five of them first. All its nodes are trunk, so it reaches limits with 100 sensors that the
detector would reach only with thousands.

## The first protocol's long runs
These seeds drew other faults than they do now.
`python -m benchmarks.soak --rounds 100000 --first-seed N --jobs 11` takes about 750 s on a shared Intel Xeon.
`--seed N` replays one seed. Rounds are those of the seeds that passed; the failed ones played more.

| commit | seeds | saved rounds | complete / partial / incomplete / refused | wrong, or crashed | not recovered | rounds to recover: median / p99 / most |
|---|---|---|---|---|---|---|
| d3cbaf6 | 10000 to 11832 | 99,702 | 38,247 / 46,317 / 1,065 / 14,073 | 0 | 8 seeds | 1 / 24 / 71 |
| aaded89 | 20000 to 21847 | 99,819 | 37,713 / 37,207 / 964 / 23,935 | 0 | 3 seeds | 1 / 20 / 80 |
| adf9137 | 30000 to 31842 | 100,015 | 38,297 / 36,222 / 935 / 24,561 | 0 | 0 | 1 / 23 / 82 |
| ce577f6 | 50000 to 51871 | 99,860 | 38,421 / 36,445 / 637 / 24,357 | 0 | 3 seeds | 1 / 19 / 75 |
| 9317103 | 60000 to 61825 | 100,058 | 38,631 / 36,130 / 885 / 24,412 | 0 | 0 | 1 / 22 / 117 |
| 04f7f9a | 70000 to 71856 | 100,004 | 38,965 / 35,596 / 797 / 24,646 | 0 | 1 seed | 1 / 20 / 99 |
| 1d4bb07 | 100000 to 103999 | 217,670 | not kept | 1 seed | 2 seeds | not kept |
| 8089964 | 300000 to 301848 | 100,008 | 38,372 / 36,853 / 666 / 24,117 | 0 | 0 | 1 / 17 / 37 |
| c3c17ae | 400000 to 401851 | 100,060 | 39,050 / 36,326 / 705 / 23,979 | 0 | 0 | 1 / 18 / 46 |
| 7223836 | 500000 to 501854 | 100,014 | 37,867 / 36,936 / 835 / 24,376 | 0 | 0 | 1 / 17 / 61 |
| a15c988 | 600000 to 601830 | 100,000 | 38,501 / 36,289 / 928 / 24,282 | 0 | 0 | 1 / 17 / 61 |
| 6e5a005 | 700000 to 701854 | 100,029 | 37,964 / 36,558 / 801 / 24,706 | 0 | 0 | 1 / 16 / 47 |

Three seeds in five had a trunk of three levels or more. Between the first two commits, a round that reaches no sensor
became `refused` in place of `partial`. The first run's eight failures pass at aaded89. The second run's three
were open at that commit:

- 21286 (`detector`): 35 sensors stay unreached. Two relays hold other routes than the gateway believes, and it
  owes them no order. It calls their children again and again, but never the relays themselves. A host that
  returned with an old checkpoint is the likely cause.
- 21042 and 21362 (`classic`, trunks of 19 and 32 levels): one sensor never regains the clock. The verdict comes
  after slot 1,600, so the likely cause is that the retry's wake-up finds no time in the round.

All three pass at the third commit. A call to an absent sensor now also repeats its parent's route, and bells
reach later into the round. A run of the third row's seeds at 16dc27f was stopped after 49 failures, all of one
kind: a rounding error left a host's next report no time away, which stalled the clock. Commit 4b1b6f7 fixed that.

The fourth run's three failures are traced in [mesh-outages.md](mesh-outages.md), and are now tests. Two of them also
fail at the code of the third run. So one clean run does not show that every seed recovers: about one in a thousand
did not, all near the most that a round can carry. The three that did not recover in the two runs after
that are traced in [replanting.md](replanting.md).

## What it does not show
- Sockets, TLS, SQLite, threads and the web are not in it. Computing takes no time, so no station is ever late
  because it is busy.
- While faults last it checks that rounds are right, not how much they cover.
- Meshes have at most 150 sensors. It found none of the faults of a gateway's return, which cost rounds and then heal.

## Bridges

Each seed used to have links that all lost the same, and the mesh failed where two difficulties met. `--bridges` draws
links that follow distance, and two to five of eight traits: hubs, a gateway inside a tower with three ways out, two
gateways on a shallow site, a poor survey, links that wander to the end of the run, dear queries, lorries, and a crew
that changes 300 batteries. The usual faults come on top. Such a site has 120 to 450 sensors, and runs the planned mesh.

The traits have random streams of their own, so every earlier seed still means the run that it meant.
Of the first 11 seeds, one did not end whole: seed 10, with fades of 3 s, a poor survey and a crew, left five sensors out.
It now ends whole, as does seed 32 with `--protocol planned`. A later run was cut short after ten minutes, with no failure so far. It
found that `packed`'s prices became NaN when most sensors were missing. No long run has been made.

## What it found in the planned mesh

`--protocol planned` from seed 1000 ran for an hour on one core, and was stopped some way past seed 1319. No verdict was wrong. Two seeds did not end whole.

| seed | cause | the rule now |
|---|---|---|
| 1203 | A deputy without a deposit gave its ward new routes, and dropped them when the gateway was back. That gateway never learned of them | A region that has been lost for 24 rounds is sent its routes again |
| 1319 | Two sensors' only working links led into the next mesh, and only their own gateway asked for hails | The next gateway hails them too, ever more rarely, and awaits them |

Seed 1203 took another course once the stations had changed, so its fix is tested by its rule and not by that seed.

These two runs followed, before the detours were changed. Neither had a wrong verdict, or a seed that did not end whole. No run has had 100,000 rounds, which would take about 6 CPU-hours, or 14 with `--bridges`.

| options | seeds | saved rounds | rounds to recover: median / most |
|---|---|---|---|
| `--protocol planned` | 5000 to 5218 | 12,015 | 1 / 91 |
| `--bridges`, without the second fix | 300 to 367 | 4,026 | 2 / 84 |

## Meshes that never became whole

Three cases of `tests/soak/test_hard_meshes.py` left sensors out for 150 rounds. Each was traced by printing every sensor's state, route and
hand-overs beside the true links. A seed takes another course after any change, so the causes have tests of their own, in `test_recovery.py` and `test_deaths.py`.

| seen in | cause | the rule now |
|---|---|---|
| 103286 | A link that had failed for a while cost a parcel up to 27,000 hops, and a missing sensor only 100. Requests to hail a sensor were sent through that very sensor | No link costs over 60 |
| 72123 | A host's old checkpoint put a sensor on an older schedule. Its parent's confirmation for the new family fell in the old one's slot, so it never complained | A lone sensor that is missing for 8 rounds is sent its route again |
| the dense chain | Nearly all links across a cut died after the census. Each schedule chose other dead ones | The gateway measures again: see below |
| a forced cut | A sensor's only working link was to another gateway, which asked only sensors to hail | It hails itself |
| 51175 | A sensor without a seat missed the schedule's start, and only a silent parent made it say so | One that is adrift with a coming route reports in every sixth round |
| 51175 | A schedule that was made while a region was missing left it without seats | It is made again when they are back. Alone, that took this seed from 124 rounds to 19 |

### A cut that leaves one link
Random storms seldom draw this, so it got a trial of its own: a chain of 40 with 16 neighbours each, in which all but one or two of the 36 links
across a random place die in round 30. Twenty such cuts were played to round 180.

| | readings lost | in the last 40 rounds | cuts that then lose any |
|---|---|---|---|
| before | 22,341 | 6,151 | 20 |
| after | 14,558 | 553 | 4 |

The steps are in the order in which they were tried. Runs are single, and any change moves a few cuts either way.

| change | by itself |
|---|---|
| Sensors that keep dropping out and returning are alive, so the gateway orders a census (`dropouts.py`). The pause between two doubles while they do not help | Little: one cut of ten ended whole. The orders could not cross, as a parcel takes six rounds to give up each dead link, and its tries jam any other sender |
| A sensor that is adrift names who takes its cargo, and parcels seek a blocked sensor by such links and by seats (`tolls.py`). A helper is kept, and is never one whose value the sensor carries. A mesh with a tenth of its sensors strained measures before it plans | Together, seven of ten |
| A load that returns counts against the step back that it took, and a try after a way's last sweep is no sign of death | One cut went from 792 readings lost after its census to 418. Three sensors had passed one load round for the whole fallback |
| No mend uses a link of over 8 tries, and a census outdates earlier complaints | Nothing measurable |
| A census clears the parcels' tolls | One cut went from 883 lost in its last 40 rounds to 5 |
| A sensor that hears a region's hail skips its backups | 14,821 lost against 15,960, but more at the end. Not kept |

No census is ordered while links seem to fade. None was in 600 rounds of `storms` or 520 of `field`, both of 6,000 sensors.

Two of our own rules were wrong at first. A blocked seat always had a lower toll than the sensor's other links, so it was never given up. And a schedule
with a few slow receipts was dropped for a second census, though nobody was missing.

### The gateway's own links
With 15 of its 17 links dead, a gateway lacked half of 700 sensors until the run ended 32 rounds later. Its parcels and mends tried one dead link after another.
It now takes a link for dead once a child that it heard steadily has been silent for three rounds, while its value came by another way (`earshot.py`).
The half is back after 10 rounds, and after 14 on a second site. A schedule that is being sent is made again if its trunk needs such a link: its start had cost nearly all 700.
Without "steadily", a gateway that had lost its flash condemned sound links, as its children sat in other seats than it believed.

### A host that lost its folder
On 600 sensors with hubs and a wrong survey, the gateway and 300 sensors went back to their first flash in round 90. Rounds 100 to 219 lost 27 readings in all.
With 12 rounds for the orders of the census, 135 sensors had missed theirs, so orders now get 24. This was played in one process.

### What is traced and not cured
| case | cause | tried |
|---|---|---|
| Nine deaths across a strip cost the far side 30 to 50 rounds, and 30 to 35 before | All behind them are missing too, so a mend cannot tell which relays live, and each try takes 12 rounds | "Try telling the dead from the cut off by parcels": 30 to 40 rounds. Parcels to the live ones fail too at times |
| A moving dead zone costs about 1,800 and 2,700 readings outside it on two strips, and 50 on a third | Where the trunk runs along that edge, the zone takes five hops of it, and all fallback ways of the node before | "Try a last way that leads aside from the best": 1,658, 2,878 and 53 |
| Round 0 with half of its seats dead is `incomplete` on 8 strips of 16 | Its call leaves in slot 1,760, and the census ends the pass in slot 2,339 | Without a census in round 0 it is 2 of 16, and two more lack about 30 sensors. Starting the census a round later was not built |
| A sparse disc that loses 44% of all its links in round 8 still lacks 7 of 113 sensors in round 180 | Parcels find the live links hop by hop, so two censuses each missed part of it | Nothing. Two denser meshes that failed so are now whole after 70 and 108 rounds. The simulation draws no such fault |

### Fresh seeds
These ran on three successive versions of the new rules, with seeds between 210000 and 237000. No verdict was wrong, and every seed ended whole.
So did about 100 fresh seeds before the rules, so runs of this length do not show that failures have become rarer.
`--scaled` gives any site the small clusters and short shifts of a bridge. Without it, a run is too short for a regular change of shift.

| options | seeds | saved rounds | most rounds to recover | CPU-hours for 100,000 rounds |
|---|---|---|---|---|
| none | 188 | 9,559 | 74 | 5.2 |
| `--scaled` | 71 | 4,012 | 36 | 5.1 |
| `--bridges` | 48 | 2,840 | 18 | 11.5 |
| harsher mixes: lasting faults, thin strips, or three hosts | 261 | 12,754 | 106 | 4.6 |

### The release's run
Of the first 1,373 seeds from 800000, from 810000 with `--scaled` and from 820000 with `--bridges`, which played 73,000 rounds, three failed: 800079, 810270 and 810620.
So the bar of 100,000 rounds that all end whole is missed. None is traced. The first two are a known issue's test.

### The runs before 0.5.0
The bar of 100,000 faulted rounds is missed again, for want of CPU. A *faulted* round here is one of a seed's stormy rounds, where it draws any faults. The saved rounds include those of the recovery, of the seeds that passed.

| commit | options | seeds | faulted rounds | saved rounds | wrong, or crashed | not whole | rounds to recover: median / most | CPU, s |
|---|---|---|---|---|---|---|---|---|
| d575c760 | none | 192, of 11000000 to 11000220 | 8,260 | 9,953 | 0 | 1 | 1 / 17 | 4,137 |
| d575c760 | `--bridges` | 11500000 to 11500019 | 929 | 1,098 | 0 | 0 | 2 / 17 | 1,179 |
| 76aff117 | none | 103, between 12000000 and 12300003 | 4,768 | 5,623 | 0 | 0 | 1 / 14 | 1,980 |
| 76aff117 | `--bridges` | 12500000 to 12500007 | 437 | 507 | 0 | 0 | 1 / 12 | 585 |

The processes shared out the seeds and went at different speeds, so the ranges have holes. The four seeds that were under way when the second pair was stopped are not counted, which favours the quick ones a little.
The one failure was [a relay that lost the clock](bugs/forgotten-relay-lost-the-clock.md). Only the second pair checked that [no name is given twice](names-of-lives.md). A rule for even links was taken out of the planner after 76aff117.

A profile of one seed gave half of the time to the mesh, a fifth to the conductors and a sixth to the replicas. So no one change would make the run much cheaper.

### The runs after the fixes for deputies
The bar of 50,000 faulted rounds is missed, for want of CPU. These ran on the final firmware of [those fixes](bugs/strays-were-given-up-halfway.md). A faulted round is here any of a seed's stormy rounds. No seed with `--bridges` was finished on it.

| options | seeds | faulted rounds | wrong | not whole | CPU, s |
|---|---|---|---|---|---|
| None, and `--revisions 2`, in turn | 49, from 8300000, 8300100 and 8300200 | 2,432 | 0 | 0 | 1,068 |
| `--odd` | 30, from 8400000 and 8400100 | 1,397 | 0 | 4 | 1,181 |

Two more seeds [crashed a host](bugs/a-retirement-hid-a-move-from-a-lagging-host.md), which was fixed. They were not played again. Seeds that were under way when a process was stopped are not counted, which favours the quick ones.

All four that did not end whole are among the 10 girders: 8400108, 8400117, 8400119 and 8400124. They were not traced. In 8100021, an earlier one, dozens of gauges without seats jammed the fallback, and no new schedule started in 150 rounds.
Before these fixes, six seeds from 8100000 to 8100022 failed: two rows, a file and three girders.

**What the fixes cost.** These are short runs of `traffic`, without the last fix, for sensors that search alike. Each cell is before and after. No verdict was wrong or inexact.

| seed | coverage | of raw | years | 20 worst, µC |
|---|---|---|---|---|
| 83101 | 0.99989; 0.99989 | 13.2%; 13.2% | 5.09; 4.87 | 1,125; 1,159 |
| 83102 | 0.99990; 0.99991 | 12.9%; 12.9% | 5.92; 5.96 | 1,040; 1,034 |

The runs part in rounds 84 and 24, for a cause that was not traced. So the 3.0% more and the 0.6% less may both be chance.
