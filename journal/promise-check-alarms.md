# The promise check with hidden alarms, pins and works

## The problem

Version 0.2.0 changed alarms, the webhook, actions, works, the reading of revisions and the stored formats. The check judged none of
the new promises. A model that wrote none of the product extended the check and ran it.

## The promises

| promises | judged by |
|---|---|
| Exact verdicts, named coverage, one unchanging log in order, failover, revisions, and actions that are saved once | `drive` and `upkeep`; failover by `drive` alone |
| The webhook gets every event in order, and all stations serve the same events | both |
| Alarms rise, rise again and clear as the verdicts imply, and shelves end by time | `drive` |
| An outlier's alarm stands until its value is back, a mended one clears, and a sensor that hides others alarms | `upkeep` |
| Saved values are true. A pin survives restarts, and its sensor has a value in each exact round that covers it | `upkeep` |
| Works are in the log once, a second ending gets 409, and they excuse their sensors | `upkeep` |
| The webhook hears `not_saving` and then `saving_again` when every host is lost or no station can write | `upkeep` |

## The runs

The load was 20 followers, or 10 in `upkeep`, and an unreliable webhook receiver. At each station were readers, and operators who
acknowledge and shelve, some under repeated keys. In `upkeep` one more pins sensors and plans and ends works, and sends each request twice.
Up to seven runs shared 12 cores of one machine. "Before" is 7b1beb0, and "fixed" has the fixes of findings 1 and 2.

`python -m harness.promises.drive SITE SCENARIOS --speed X --seed S --hosts H --clients 20`, with 6,000 sensors:

| source | site | scenarios | hosts | speed | seed | faults | rounds | result |
|---|---|---|---|---|---|---|---|---|
| before | `steady`, 3 gateways, seed 22101 | `revisions lost_revisions failover` | 3 | 6 | 22111 | 19 | 116 | **failed**: finding 5 |
| before | the built-in bridge | `disks sectors outages` | 1 | 6 | 22112 | 29 | 140 | passed |
| before | the same `steady` | `standstill` | 3 | 1 | 22113 | 2 | 13 | passed |
| fixed | the built-in bridge | `revisions lost_revisions` | 2 | 6 | 22114 | 7 | 72 | passed |

`python -m harness.promises.upkeep SCENARIOS --seed S --hosts H --leap L`, with 600 sensors at speed 15. A is `late_station no_host
full_disks new_zeros`, B is `one_host new_zeros disks`, and C is `disks after_kill late_station`.

| source | scenarios | hosts | seed | leap | faults | rounds | alarms wrongly cleared | values of pins lost | other findings |
|---|---|---|---|---|---|---|---|---|---|
| before | A | 1 | 22121 | 2,000 | 6 | 172 | **8** | 0 | 7 |
| fixed | A | 1 | 22121 | 2,000 | 6 | 173 | **5**: finding 3 | **1**: finding 4 | |
| before | B | 2 | 22122 | 2,000 | 17 | 215 | **9** | **7** | 6, 7 |
| fixed | B | 2 | 22122 | 2,000 | 17 | 216 | **6**: finding 3 | 0 | 6, 7 |
| fixed | C | 3 | 22123 | 2,000 | 19 | 231 | **10**: finding 3 | 0 | 6, 7 |
| before | A | 1 | 22124 | 1,000 | 6 | 165 | **4** | 0 | |
| fixed | A | 1 | 22124 | 1,000 | 6 | 174 | 0 | 0 | |
| fixed | B | 2 | 22125 | 1,000 | 17 | 220 | 0 | 0 | 6, 7 |

No verdict or saved value was wrong. No round, confirmed action, works or revision was changed, repeated or lost. Losing one of three
stations stopped saving for at most 2.14 s.

The leap of 1,000 was added to tell finding 1 from finding 3. The last run was made twice, as the driver's own edit of zeros crashed the first time.
Two of `upkeep`'s rules were corrected after its first two runs, which were then judged again. One had read rounds from after the audit.
The other had counted refused rounds, and the round in which a pin was saved, against the pin.

## Findings

1. **Fixed: sensors that returned cleared alarms that they could not explain.** An alarm lost its home if fewer sensors were missing than
   in any round that listed it, whichever they were. So a gauge of another channel could clear a hanger that leapt into the deck. One round without
   half of the mesh cleared three slack hangers that had been hidden for over 50 rounds. A return now counts only if it is of the outlier's channel,
   and was missing all along or reads like it. The outlier must have stayed where it was, and never have been hidden. On the `steady` run's log,
   that changes 844 rises to 847, and 32 hidden alarms to 31. If its value is unknown in the round of such a return, the alarm still clears.
2. **Fixed: a station that had not caught up dropped pinned sensors.** It conducted rounds with the watch list of its old log, so values were lost
   for good. It now keeps the mesh's list too.
3. **Open: a hanger that leaps half way to the deck can take the deck for its home.** Each of these had lost 2,000 of the 4,000 steps in one round. All but one had no value
   saved in the round before, and a revision made the stations forget that one. Its alarm rose, and cleared when it slid on into the deck. The documents excepted only a leap to beside
   another crowd, and now state this. In three rounds of values such a hanger looks like a deck gauge that leapt up, so keeping its alarm would keep that gauge's after its cure.
4. **Open: a pin took a round longer than documented.** It was saved 0.7 s before all stations were killed.
5. **Open, in the checker: it fails right alarms on `steady`.** It reads no values, and differed from the stations on 25 of 726 sensors. Seventeen were hidden,
   three cleared later, and five were raised again at other times. No station lacked an alarm that the checker had active. The 25 were not judged one by one.
6. **Open: the small site passes 20% of raw** on two or three gateways, in up to 23 steady rounds of a run. It has 600 sensors, and up to 100 are watched. The runs
   with 6,000 sent at most 17.6%.
7. **Open, in the recorder: the follower that stalls never finished.** It sleeps 20 s in every ten rounds, which at speed 15 take 20 s.

## Tried once, as a user

| what | result |
|---|---|
| The 22 small sites and logger files that 0.1.0 got wrong | Each gives the right result or a refusal. Six exports load only with settings in `[readings]`; catman's `T0` and LabVIEW's `Delta_X` must be copied there |
| A data folder behind a link, a missing `SSL_CERT_FILE`, SOCKS and HTTP proxies set, a receiver that answers 429, 307 and 308 | All delivered, after the 4 s of `Retry-After` |
| Six pins at once for two places; an acknowledgement of an alarm that was raised again | Two saved and four refused; 409 |
| A key of 60,000 parts, 1,000 spans, 100 MB of JSON, a megabyte of wrong values | Each refused within 1.2 s, with the station under 135 MB |
| Reports with a future end, in an outage, and with a shelf, works and a revision | True |
| Projected life across a restart, `verify` on a read-only mount, names such as `0012`, `tune` with three spikes | Right |

`site/formats` was meant to shrink, and has grown by 341 lines.

## Not covered

- Several machines, partitions, power loss, wrong clocks, `--no-spare`, and poor links.
- Hidden alarms, pins and works on 6,000 sensors or in real time. `severity`, and the content of `unsaved_raised`.
- Only the project's own tests were run for the dashboard, old data folders, a full scratch disk and a wired gateway's death.
- Many requests for a year of values, a polled station's memory, `check` on several gateways, and a read-only checkout.
