# One rule for an outlier's pages

## The problem
The rules for growth, spikes, waiting and members that join an alarmed one took 917 lines, and 220 more for limits.
Each fix had added a case, and the manual could no longer explain them. They still missed damage: 68 of 312 made-up cases
behind a feed, among them every slow gauge and most members that joined a failed crowd. Three seeds of late records hid growth.
A round of a feed with 6,000 sensors and 60 outliers took 33 to 44 ms, mostly for a Python loop over its values.

## The rule
A page leaves a mark with a deadband. Listings outside it are news, and news that lasts pages. A new spell has no mark.
[The manual](../docs/alarms.md#rising) has all five rules in under 300 words. A change to a sensor's listings makes the rule
read them again from the start, so late records need no rules of their own.

## What it gains
The cases are 240 hangers, raw and with baselines, with every page acknowledged at once. A prototype without limits,
revisions or checkpoints was played on the same verdicts. The old rules' figures are from two other seeds, on which the
prototype missed 9 and 45.

| missed | old rules | prototype | product |
|---|---|---|---|
| Feed, of 312 | 68 | 13 | 13 |
| Mesh, of 304 | 60 | 52 | 52 |

On two further seeds, with the final rules, both missed 13 and 48. The product and the prototype missed equally many of every kind of case. They paged sound gauges equally often (84 and 82 times), and damaged ones
again 136 and 136 times behind a feed, and 185 and 187 times on a mesh. The marks alone find a fall to the deck's readings and a further loss of a half.
The peers alone find the slow gauges and the 39 members that join a crowd, which a mesh still misses.

`python -m benchmarks.alarm_speed` on a shared, overloaded machine, whose figures vary twofold:

| ms a round, 60 outliers | old rules | first version | now |
|---|---|---|---|
| Feed, 6,000 sensors | 33 to 44 | 6.4 to 7.2 | 2.0 to 2.3 |
| Feed, 240 sensors | 4.0 to 4.1 | 1.3 to 4.3 | 0.9 to 1.2 |
| Mesh, 6,000 sensors | 3.9 to 7.3 | 1.4 to 2.3 | 0.9 to 1.0 |

The first version decoded the values' sensors in Python and sorted them again (down to 3.6 to 4.3 without that), and copied its two tables of
values twice in each round (2.0 to 2.3 without that too). On a quieter machine the feed of 6,000 took 3.5 ms, though. Decoding its values into an array, following only runs of absence, and finding sparse peers without a second sort then saved 3 to 24% in five paired runs,
which took 2.5 to 4.5 ms. The three were not timed apart. 2,000 standing outliers take 40 to 80 ms a round, and a checkpoint of 0.5 MB.

## What it costs
- About half as many pages again, as a move in either direction is news. So is a drift by heat.
- On a mesh, the repair of an acknowledged, serious alarm pages once, as `before` is seldom known. Without that page a hanger that falls to the deck's readings is missed.
- Members that leapt to a slight outlier no longer paged, nor did a distance that grew while the value stood. That was a mistake, and
  [the first](bugs/members-that-leap-to-a-slight-outlier.md) and [the second](bugs/growing-distance-paged-nobody.md) page again.

## Where the product differs from the prototype
Each came from a test of the old rules, or from reading the prototype against one.

- **A reset goes by all sensors, not by the peers.** Take k + 1 gauges that read alike. When one breaks, all become serious outliers, and so none is a peer.
  After the repair they would stay apart, and could never be reset.
- **An uncertain mark can be serious.** On a large mesh with k dead sensors nothing is ever certain, and rule 4 would never apply. It is excused only if missing sensors have returned.
- **Seriousness also goes by the present threshold.** Otherwise putting a far too low threshold right pages its whole acknowledged flood.
- **A fallen listing excuses uncertain ones within d.** Without that, a logger that uploads less often than `carry_seconds` pages its twins at each upload.
  The first try excused a whole deadband, which hid 3 d of damage behind a dead logger. The second remembered only fallen marks, and the third only the last listing; a lorry undid both.
- **A reading stands in until its next is due,** if that is longer than `carry_seconds`. Daily gauges would otherwise never be compared.
- **A value counts as shown only until the next acknowledgement.** The prototype remembered all pages. In one of 1,750 seeds of late records, a sensor then returned
  in silence to a grave overload that had been acknowledged long before, as a slighter page still awaited its acknowledgement. The cure costs a swinging gauge one more page for each acknowledgement.
- **Limits page only for a move outwards.** With the plain rule, each overload that receded paged again.

## Two truths with one input
Sound members that heat brings to a failed one give the verdicts of members that creep there. A slight outlier's spell ends alike whether
traffic or damage brought the others. The manual states both as limits.

## Storage
Sound readings are not stored: each listing has the count of those before it, and a late one splits that count by the chronology.
Forgetting a listing keeps the longer of the two counts around it. Their sum would split a flickering spell, and page it again.
A count that has hovered for longer than the kept listings is lost by a new reading, so the running count decides for the last one.

## Upgrades
A station of 0.4.1 would read a new checkpoint, find no outliers in it and raise each again. Writing both forms would have kept the old rules' classes.
So new checkpoints go in a field that it reads past. From an old checkpoint each alarm's last page becomes its mark, and the rounds just before it restore the counts.

Marks from the pages alone would have paged damage that had grown by 1.5 to 2 times, which 0.4.1 had let pass. So what today's rules find in rounds whose events
another release has saved is marked silently. Silencing all of it was wrong too: the archive of the first release has a distance that had doubled unpaged. That pages.
In eight seeded runs, stations of both releases took turns at saving one log for 60 rounds. Each of four failures paged once and in its round, and the four unchanged alarms never.

A trial on real stations then paged three acknowledged members of a failed crowd, whose values had not moved. It had two causes.
The last release had shown another listing than the median, so the taken-over mark was new, and its spell's end paged again. And a fourth member that only the peers had found
was adopted as if it were still apart, which left the other three without a peer. A judge that is overruled now keeps what it knows of both.

Of 200 seeded logs that 0.4.1 wrote and today's rules carried on, 19 paged before that change, and 10 after it. In those, the damage had changed after the log's last event,
in ways that 0.4.1 lets pass. No note says how far that release had judged without an event, so those still page, and the changelog says so.

## Crowds and late records
The check of late records excused every reading in a failed crowd, and so demanded nothing of rule 5. It now counts the peers itself, and in time each such member must page in its round.
I also demanded an alarm of its own when records come late. That failed on 3 of 200 seeds, for a reason in the rule: while a logger is away no failure is certain, so failed members
stay peers, and a backlog in reverse brings a member before the failure of those that hide it. Another member of the crowd paged in each case, and the check now demands that much, from the time of the failure on.
Leaving out uncertain failures too would let a late logger deprive sound twins of their peers. That was not tried.

Of 3,500 seeds, seven more failed where the check asked more than the manual says, and it was widened for each kind. A spell that reaches into a crowd had paged there (three seeds).
A crowd had paged, and was reset, before a member's records came (one). An overload had already raised a page that named a graver one and was still unacknowledged (two).
The verdicts that proved three readings' growth came only after a reset (one). 
Of 2,500 fresh seeds after that, two failed, and both were real. A member's records came after its crowd had been mended, and only a spell that still lasted kept a sensor from being a peer.
Now any spell does, for the instants in it. In the other seed the crowd's alarms had also been reset by then, which forgets their marks. That stays, and the manual says so.
Of 1,760 fresh seeds after that, one fails, and the check was left as it is. In `--crowded` seed 1112059 slight damage lay in the deadband of a false, uncertain page, and paged only when that had fallen, some rounds later than the check allows.

## One place
A live station's watcher had a tracker of its own until the index first told it whom to watch. It now keeps the list that the mesh holds. In lockstep the wall clock would decide when the
index's list arrived, and a run would not repeat. There one tracker stands in for the index, where the watcher and the fetches had one each.

## Two of those widenings were wrong

A review replayed the seeds. Where a page of any other member of a crowd excused a hidden one, hangers that had failed for 40 to 106 rounds never got an alarm.
On 77 fresh crowded seeds, 3 of 213 lasting failures went so. The check demands the member's own alarm again, and six seeds are marked as a known issue.
The widening for growth that is proved after a reset is also slightly weaker than the manual: of 1,506 pages that were erased in turn, the check catches 507, where it caught 514.

## Failure is judged in hindsight

Five of the six marked seeds had one cause. Each verdict was judged once, by the failures that were known when it came. A failure that was proved afterwards changed nothing,
so the crowd's later readings stayed sound, its spells ended, and its members were peers again for good.

| option | why it lost |
|---|---|
| Count uncertain failures too | In a group of k + 1 twins, a late logger makes all of them fail, and its records can then disprove none. A reversed backlog still hides a member |
| A sensor is no peer while it reads at its mark | It finds lasting damage only, and changes which round pages when records come in time |
| Read the verdicts from the log again | Forecasts and backtests have no log, and late verdicts lie in it in any order |
| Keep all values of the last rounds | 6,000 sensors fill 0.5 MB in a few rounds, and each day's checkpoint goes into the log |
| **Keep the small crowds, and judge them again** | Chosen |

These were reasoned, and only the last was built. A reading can be hidden only in a crowd that could lose all but k of its members, and at most a quarter of a channel are ever left out.
A large site with one crowd and single outliers therefore keeps nothing. When a late verdict widens the instants at which a sensor had failed, those that are kept are asked again, until nothing more is listed.
Each part was needed for a case of its own:

- **A reset keeps the past.** In seed 9520019 two members were reset while their failures were uncertain, and the proof came later.
- **A spell whose value stands has no end,** for late verdicts. Otherwise a backlog that comes after the kept readings have gone hides lasting damage for ever.
- **Any certain, serious listing proves a spell.** A mark that was made during a logger's outage stayed uncertain, so its sensor never stopped being a peer. This also held without late records.

The sixth seed, 1112059, was on a mesh. Slight, certain damage came late, and lay in the deadband of a false, uncertain mark that followed it. Narrowing that deadband to d for earlier, certain readings [was not enough](bugs/uncertain-page-delayed-proved-damage.md), so such a mark now excuses none of them.

The check of late records is unchanged. On 16 crowded seeds the late deliveries paged 328 times, where they had paged 325 times and the same records in time page 330 times.

Two faults of the first version were found afterwards. Of 2,500 fresh seeds one failed, as a proof whose listing a reset had forgotten judged nothing again. And a new alarm's `latest` was its own listing,
so a failure that was long over seemed to stand, and took the peers of a tight group. That one was found by reading, and both have tests.

On f80cffd5, one of 1,750 further seeds from 35000000 failed. They were 500 plain, 500 crowded, 250 swinging, and 500 both. That one, 35000167, ended the uncertain mark's deadband for earlier readings.
With that change, the first 750 of them pass, and so do 100 fresh crowded seeds from 37000000. On the 750, late deliveries page 18,712 times, where they had paged 18,588 times. Records in time page as often as before.

With 50 standing outliers a late verdict now takes 4.2 to 6.4 ms, where it took 1.8 to 3.1 ms, in two runs each on an overloaded machine. A round takes what it took, within the noise.
The checkpoint of 240 sensors in six groups grew from 78 to 154 KB, and that of 6,000 in one crowd not at all.
