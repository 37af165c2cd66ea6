# Retrying later, confirming by the echo, and adopting orphans

Figures are from single runs. *Quick* runs come from a script outside the project, which uses the ledger's accounts and hands out a measured schedule for nothing.
A *quick day* has eight such schedules in 127 rounds. `traffic` and `fades` here are one arm, about 3,200 sensors, of `steel` with lorries and of `steel` with fades of 3 s.
About 50 µC of the 20 worst is noise. [The scores](mesh-scores.md) have whole runs.

## The problem
The ledger at 1ce651b1, on quick days:

| | `shallow` | `traffic` | `fades` |
|---|---|---|---|
| All bytes, of raw | 26.0% | 15.4% | 18.6% |
| Own frames, confirmations, backups | 14.4, 6.2, 1.2 | 9.0, 3.8, 0.4 | 9.9, 3.3, 2.7 |
| The 20 worst, µC | 920 | 795 | 1,319 |
| Of that, backups idle and used | 135, 40 | 75, 14 | 274, 127 |

Every retry came within a second, so a fade took all six. Its readings then went by the backups, where a hop costs its receiver about 105 µC, against 27 in a cell.
Each family was confirmed twice, whether it needed that or not. A dead parent's children used the backups until the shift ended.

On `shallow`, first tries alone are 11.7% of raw, and the trunk and the downlink about 4. So a fifth of raw leaves about four points for all retries, confirmations and beacons.

## The design
| rule | why it is cheap |
|---|---|
| The cells are played again 2.5 s later | A parent knows whom it lacks, and its frame tells its own parent. So nobody listens in vain |
| A parent's own frame confirms a small family | A child that misses it asks in the second sweep. That costs the parent one idle listen, in place of two broadcasts |
| A first try keeps its frequency until it fails | Both ends see the failure, so the rule needs no bytes and no flash. It also parts families that collide |
| An orphan proposes slots to whoever takes its cargo | The only answer is the next round's confirmation, so no handshake can be left half done |

Proxies are gone, and so are the gateway's mends of dead backups. The second sweep takes its time from the backups, so the trunk begins when it did.

Each row leaves one rule out, by `benchmarks/alternatives/cell_rules.py`, in 41 rounds of one quick shift. Cells are the share of raw, and the 20 worst's µC in that shift.

| | `shallow` | `fades` |
|---|---|---|
| 1ce651b1, in 53 rounds | 23.4%, 1,687 | |
| **All rules** | 18.5%, 1,653 | 13.4%, 2,026 |
| No echo | 19.6%, 1,631 | 14.4%, 2,035 |
| No adoption | 18.7%, 1,689 | 13.6%, 2,062 |
| First tries hop | 25.1%, 1,680 | 16.6%, 2,034 |
| One sweep | 25.9%, 1,903 | 21.2%, 2,531 |

The last two rows overstate their rules. An echo that hops must be announced in every round, and with one sweep a child has no echo and cannot ask later.
By own frames alone, keeping a frequency saves 1.6 points on `shallow`, and 0.6 on `fades`.

On quick days `traffic` went from 15.4% of raw to 12.9%, and its 20 worst from 795 µC to 783. `fades` went from 18.6% to 14.4%, and from 1,319 µC to 1,255.
Those runs include the trunk's changes of the same time.

## Options that I did not build
| option | why not |
|---|---|
| No backups at all, but three sweeps and the fallback | Two fades in a row would leave about 36 loads a round to the fallback on `fades`, and 150 with fades of 5 s. A wrong survey's first round would leave 600 |
| Sweeps of one try each, with no retry in place | Each late value then costs every ancestor a frame: about 100 µC at an aggregator on a calm day |
| A child that hears nothing trusts its parent | 0.8 seats a round die among 6,000, which would cost three readings in 10,000 |
| A list of bad frequencies for each link | It needs agreement through loss and reboots, and a memory that suits both notches and moving Wi-Fi |

## What failed, and my wrong guesses
- **A false confirmation gave wrong verdicts.** A child that came back after three rounds and said *more* was left out of the second sweep, and its bit was clear. Its next changes were then read against other values.
  A parent now keeps a reference only if the child's own frames show it to be whole, and a test holds every value that a parent reads against the site's.
- **Two orphans proposed the same slots,** on different frequencies, and one broadcast confirmed both. The loser was lost in silence for 20 rounds. An adopted child's confirmation now bears its address.
- **Doubts come together.** I took them for independent, but 14 of 23 failed questions had collided. When a parent's new frequency went unannounced, all its children asked at once in every round, and `shallow` took 40% of raw.
  So a copy in the backups makes a parent announce its echo again, and families with doubts get a broadcast. That and a limit of six children for the echo took `shallow` from 20.0% to 18.8%, of which 0.7 is a price on lossy links in the planner.
- **A child that retried unasked whenever it had lately lost frames** sent four frames a round, since silence is the usual answer. It now needs four losses in a row, or its parent's word.
- **Adoption only before the foster parent's seat** cannot close a circle, but seated few orphans that have children: hand-overs stayed above 100 a round after 11 hubs had died. In the pause between the sweeps, 31 of 31 orphans of a strip were seated by the sixth round.
- **Proxies were also a third way aside.** Without them, 30% of links cut at once cost 276 readings in 16 runs, against 117. A third helper gives 159, and 117 if the backups give up a quarter of their time and not two fifths. They give up three tenths.
- **Three tries a sweep** covered 0.946 of a storm that loses half of the frames, four 0.977 and six 0.994. Six that are used only in a storm give 0.968 to 0.989, by how soon a storm is believed. 1ce651b1 has 0.96.
- **A second retry under fades** cost 1.3 points of raw, and saved nothing.
- **A later second sweep** is better: 2.9 s in place of 2.15 s left 35 seats a round to the backups, against 62. But it shortens the first sweep or the backups.
- **Two open sweeps of the backups** in place of three save each listener 22 µC a cell. They doubled the fallback's charge on the 20 worst under fades, and are not used.

When 12 parents of a strip of 500 die one after another, eight runs lose 57 readings of other sensors, against 241 before.

## What is left
- **A calm day's life is as it was.** The echo saves a small parent two broadcasts, but it listens for a question and for its own echo. The worst off are aggregators, which have no echo. Their largest idle term was the fallback, which [the next change](idle-listening.md) cut.
- **A parent hails every silent child,** also one whose link has died and that is adopted elsewhere. That is about 0.6 points of `shallow`. Proxies used to hide two thirds of those.
- **An orphan below an orphan is late twice.** Its values then need the backups. After 11 hubs above a third of a mesh had died, about 44 of 50 orphans were seated in a round, and 120 hand-overs remained.
- **`shallow` takes 24.2% of raw in a real run of 600 rounds,** against 28.7%, though a quick shift takes 18.5%. The real run has rain, a census and the delivery of routes. [Its ledger](idle-listening.md#where-shallows-bytes-go) came later.
- **Real runs on calm days lose more readings** on three of four seeds, such as 0.00027 against 0.00016 on `shallow`. A later ledger of 350 rounds lost 0.00003 on one arm of `traffic`: two thirds by values that were dropped on their way, and the rest by sensors that lacked the clock.
- **The source grows by 470 lines,** although two ways of recovery go.

## What it did to the fault tests
Any change to the cells draws all measured schedules anew, and tests that play one seed then change their results both ways. Eight known issues passed with it, and these failed.

| test | cause |
|---|---|
| `test_a_cut_near_the_gateway_of_a_ring_is_got_round_too` | A lone sensor whose ways were all cut waited for an invite. [It now searches](idle-listening.md#a-sensor-whose-ways-are-all-cut) |
| `test_a_gateway_carries_on_when_an_exchange_takes_the_last_slot_of_a_round` | Chance: 16 seeds lost 2.95 readings a round before, and 3.0 after. Looking into it showed that [adoption harms short rounds](idle-listening.md#wrong-guesses) |
| `test_a_small_bridge_lasts_about_as_long_as_under_packed`, 600 | Chance: it plays only the installer's schedule, and three of six seeds exceeded 1.02 before, at up to 1.12 |
| `test_a_new_trunks_briefing_goes_round_a_dead_link` | A long call was too slow through a detour |
| The far end of an adopted mesh, the fleet's repair pass, the lossy chain and the trial | Each failed or passed with each later change, and none was traced to the cells |

**Orphans can adopt each other in a circle** while their gateway is off, and then never rest. One whose own value is still with it at the round's end now leaves its seat.
That does not end a circle through two orphans, in which each is left with the other's value. A branch rests once its own old complaint comes round to it, but an adopted sensor passed that on in its cell without looking.
It now looks. Complaints also get stuck in sensors that rest, so an orphan without a seat now repeats its own every eight rounds.
Seven of eight seeds of the test of rest are then quiet within 45 rounds. In the eighth, seed 6, about 100 of 600 sensors stay awake and wake up to 150 more. That was not traced.

**The far end of a thin strip comes back more slowly than it did.** In the soak's seed 930349 it rests behind a break in the installer's trunk, and is not whole 150 rounds after the last fault.
With the firmware's draws salted, that happens in 1 of 10 runs before the second sweep, and in 5 of 10 now. It happens in 2 of 8 just before the search for contacts changed, in 3 of 8 without that search, and in 3 of 8 without the new rule for complaints. So the cause is not isolated.

## The upgrade
The old routes do not fit the new timetable, so `FLASH_VERSION` rose. Hosts used to answer that by installing every node afresh, which lost the histories, the learned lines and the spent charge in flash.
They now replace only the routes: `mesh/upgrade.py` copies the other fields by their places, unread, since the old routes no longer decode. Link estimates are not kept, as a new schedule begins with a census anyway.
