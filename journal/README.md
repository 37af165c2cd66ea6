# The journal

Each entry records one design decision: the problem, the options with their numbers, what failed, and why one was chosen. An entry describes
the code of its own time, and [the manual](../README.md#manual) describes today's. [bugs/](bugs) has an entry for each bug, named after its symptom.
[patches/](patches) and [benchmarks/alternatives](../benchmarks/alternatives) have the code of designs that lost.

## The key decisions

| question | entry |
|---|---|
| How do counts give exact outliers, and what does the station ask for? | [Detection](detection.md) |
| Why does the gateway plan the routes? | [Why grown trees fail](mesh-diagnosis.md), [the planned mesh](planned-mesh.md) and [one firmware](one-firmware.md) |
| What limits the batteries' life? | [What bounds life](what-bounds-life.md) |
| What is the mesh measured with, and against? | [The simulated radio](ruler.md) and [the best rival](packed.md) |
| Why is the log not Raft? | [The replica's protocol](replica-protocol.md) and [its membership](membership.md) |
| Why does only a person end an alarm, and when does it page again? | [Latched alarms](latched-alarms.md) and [deadbands](marks-and-deadbands.md) |
| Why are unclear files refused, and live sources declared? | [One meaning](site-one-meaning.md) and [declared sources](declared-sources.md) |
| How are the promises checked? | [The fault simulation](fault-simulation.md) and [the promise check](promise-check.md) |
| Where does a round's time go? | [Where the time goes](where-the-time-goes.md) |

## All entries

### Detection

- [Detection: what to ask, and when](detection.md)
- [Shorter summaries](shorter-summaries.md)
- [Dear queries, and telling them beforehand](dear-queries.md)
- [Limits: readings that are too high or too low](channel-limits.md)
- [Trends: the cheapest way to fetch a hundred values](trends.md)
- [Sensors' histories, and snapshots](histories.md)

### The mesh: its design

- [Why grown trees fail on a steel bridge](mesh-diagnosis.md)
- [The planned mesh, and where it is the default](planned-mesh.md)
- [One firmware](one-firmware.md)
- [The ruler: uneven links, clocks that drift, and beacons](ruler.md)
- [The `packed` baseline](packed.md)
- [A sensor's 16 KiB](sensor-memory.md)
- [Medians, from the sensor to the station](medians.md)
- [Battery reports](battery-reports.md)
- [Each sensor's own power](own-power.md)
- [The mesh explains itself](mesh-diagnostics.md)

### The mesh: charge and bytes

- [What bounds the worst-off sensor's life](what-bounds-life.md)
- [Sparing the worst-off sensor its errands](errands.md)
- [Whole runs before and after the changes for speed](days-around-the-errands.md)
- [What the worst-off sensors still pay for](worst-off-sensors.md)
- [Rations, steeper prices and side aggregators](rations-and-side-aggregators.md)
- [What the planner charges for](planned-prices.md)
- [Listening for strays only when there is trouble](idle-listening.md)
- [Links keep to the frequencies that work](link-frequencies.md)
- [Probes that do not collide, and a survey that is weighed by measurement](link-knowledge.md)
- [Retrying later, confirming by the echo, and adopting orphans](mesh-cells.md)
- [What bounds the cells](cells-floor.md)
- [Where a shallow bridge's bytes go](shallow-bytes.md)
- [Why the trunk lost whole branches, and what a pass costs](planned-trunk.md)
- [The trunk's exchanges against their roofline](trunk-exchanges.md)
- [What the trunk's waiting and its escorts could save](trunk-waiting.md)
- [Life under fades](planned-fades.md)
- [Getting a schedule to 6,000 sensors](planned-delivery.md)
- [Routes inside their parents' updates](planned-broods.md)

### The mesh: faults and coverage

- [Where the planned mesh lost its readings, and what was done](planned-lost-readings.md)
- [What a failed seat costs: backups and the fallback](planned-safety-net.md)
- [Second ways in the planned mesh: dedicated cells, then shared ones](planned-backups.md)
- [Backups by the shortest ways: built, and not kept](backups-by-shortest-ways.md)
- [A sibling repeats a lost seat](planned-proxies.md)
- [Detours that sleep](planned-detours.md)
- [Heirs](planned-heirs.md)
- [Late and lost branches](lost-branches.md)
- [Time for the verdict](time-for-the-verdict.md)
- [Links that sag and wander](weather.md)
- [Which of the mesh's open issues are physics](arithmetic-of-the-open-limits.md)
- [Finding the clock after a power cut](planned-rejoining.md)
- [Taking over from an absent gateway](planned-takeover.md)
- [A gateway's outage, and finding the time again](resting-without-a-gateway.md)
- [Knocks: asking whether a missing sensor is alive](knocks.md)
- [Losses that lasted](lasting-losses.md)
- [Planned meshes of 75 hops or more](planned-deep-meshes.md)
- [Names that no restarted host can give again](names-of-lives.md)
- [What does not fit the round](room-in-the-round.md)

### The mesh: measured days and predictions

- [Whole days, and where their readings were lost](whole-days.md)
- [The mesh's scores for 0.3.0](mesh-scores.md)
- [Whole days, before and after the new trunk, safety net and delivery](planned-days.md)
- [What the fixes since 0.4.0 cost](cost-of-the-fixes.md)
- [Whether a day predicts the years](day-and-years.md)
- [Projecting battery life from a short record](battery-projection.md)
- [Predicting each sensor's life, and advising on a layout](predicting-and-advising.md)
- [Which meshes `check` tries](site-trials.md)

### The log and the stations

- [A log that does not trust its own disk](replica-protocol.md)
- [Membership in a log that does not trust its disks](membership.md)
- [What is left because it lies beyond the fault bound](beyond-the-fault-bound.md)
- [The source names a round, and the pair numbers it](round-numbers.md)
- [Drawn clocks, and one client and one server for the gateway port](drawn-clocks.md)
- [The time of a round](round-times.md)
- [Revisions of a site in one log](revisions.md)
- [A site that is edited between two starts](edits-between-starts.md)
- [The store: size, start-up and damage](store.md)
- [Rebuilding a broken store](rebuilding-a-store.md)
- [The derived file: a private database, and a copy with a digest](derived-file.md)
- [Upgrades, new gateways and lost keys without a stop](rolling-upgrades.md)
- [One station process: an event loop and two threads](station-process.md)
- [Connections, ports and child processes](transport-and-launcher.md)
- [How long a station waits for hosts that may be down](waiting-for-hosts.md)
- [When a paced host is lost](lost-hosts.md)
- [What a station that is left out may hold](stations-that-are-left-out.md)
- [When a process may stop talking to a station](former-stations.md)
- [One owner for the port server](one-owner-of-the-port-server.md)

### Alarms and paging

- [Alarms: derived from the log, and kept for ranges of sensors](alarms.md)
- [One rule for an outlier's pages](marks-and-deadbands.md)
- [Naming the readings that failed members hide](failed-crowds.md)
- [Only a person ends an outlier's alarm](latched-alarms.md)
- [Whether a value is back](value-is-back.md)
- [One count for rounds and late verdicts](late-alarms.md)
- [Alarm events are saved in the log](saved-events.md)
- [Alarms across revisions, and planned works](revised-alarms.md)
- [Shelves and works by the stations' clock](site-clock.md)
- [Old alarms leave memory](old-alarms.md)
- [Exceedances: only beginnings join](exceedances.md)
- [Drift: each gauge against its own year](drift.md)
- [The archive's store: notes in the log, and tiles as a cache](archive-store.md)
- [No page waits for the log](paging-ahead.md)
- [One pager for the webhook and Alertmanager](one-pager.md)
- [Named users, and paging through Alertmanager](users-and-paging.md)
- [The example alerts against a live cluster](monitoring.md)
- [Hidden outliers: an alarm clears by its value, not by the verdict](hidden-outliers.md)
- [Growth is read in the order of the readings](growth-in-order.md)
- [Paging without the index](paging-without-the-index.md)
- [The fed side's time](the-fed-sides-time.md)
- [Drift goes on through revisions, dead thermometers and its own alarm](drift-goes-on.md)
- [Exceedances from when each sensor was read](exceedances-from-read-times.md)

### Live readings

- [A feed judges by the records' own times, and repeats each verdict until it is saved](feed.md)
- [A live source is declared, and only the proposer guesses](declared-sources.md)
- [A feed reads each logger by itself, holds what it cannot read, and asks the log what it covers](feed-accounting.md)
- [A headless file follows its series, and autumn's lines keep their order](feed-heads-and-hours.md)
- [Each of a feed's verdicts is wholly under the revision that it names](feed-revisions.md)
- [The feed keeps its guesses for undeclared sources, as they are few of its lines](feed-size.md)
- [Live records go before the feed's backlogs](feed-backlogs.md)
- [Holding every fed record against the limits](fed-limits.md)
- [Repeats of held records](held-records.md)
- [Revisions that a restore has lost](lost-revisions.md)
- [Each reading once, whichever verdict brought it](each-reading-once.md)
- [A feed beside a mesh](two-sides.md)
- [Whose record it is](whose-record-it-is.md)
- [A median stands only with its count of readings](counted-medians.md)

### Sites, files and tuning

- [Tables as people and loggers save them](site-files.md)
- [A file is read only where it has one meaning](site-one-meaning.md)
- [Labels, zones and what a file cannot show](labels-and-doubts.md)
- [Loading a site in every process](site-loading.md)
- [A bridge that needs no graph search](site-bridge.md)
- [Placing a download by a bookmark](bookmarks.md)
- [Downloads only go forward](downloads-go-forward.md)
- [Baselines, and settings that find small damage](baselines.md)
- [Suggesting a threshold](site-tuning.md)
- [`tune` backtests what it writes](tune-by-backtest.md)
- [Tuning a mesh from what its cluster has saved](tuning-from-saved.md)

### HTTP, the dashboard and the report

- [The stream: readers pull from one shared rendering](stream.md)
- [Guards that every route has](http-guards.md)
- [Keeping one request from stopping a station](request-limits.md)
- [The dashboard: drawing 60,000 sensors, leaving a station, and not reassuring wrongly](dashboard.md)
- [False comfort in the report and the commands](false-comfort.md)
- [The report's opening: fewer sentences, each checked](report-opening.md)
- [A year's report without reading a million rounds](long-reports.md)
- [Commands that grew with the log](slow-commands.md)

### Speed and scale

- [Where the time goes](where-the-time-goes.md)
- [Making the medium fast](simulator-speed.md)
- [Compiling the cells](compiled-cells.md)
- [Fewer and warmer turns for simulated sensors](simulator-locality.md)
- [Keeping hosts in step](host-synchronisation.md)
- [Scale runs: what each step showed](scale-runs.md)
- [A round with 1,000 gateways, of which 70 are mending](station-at-scale.md)
- [A thousand simulated meshes](thousand-meshes.md)
- [A thousand meshes, two to a core](two-meshes-to-a-core.md)
- [A station's memory follows the readings in hand](stations-at-their-limits.md)
- [Ten thousand gateways at one station](ten-thousand-gateways.md)

### Testing and the code's shape

- [The fault simulation](fault-simulation.md)
- [Chance in the tests, and their time](chance-in-the-tests.md)
- [Rates over seeds, for the mesh's tests](rates-over-seeds.md)
- [Checking the promises from outside](promise-check.md)
- [The promise check on the new mesh](promise-check-new-mesh.md)
- [The promise check with revisions](promise-check-revisions.md)
- [The promise check with hidden alarms, pins and works](promise-check-alarms.md)
- [The promise check of a15c988 on separate machines](promise-check-machines.md)
- [The promise check on 0.3](promise-check-0.3.md)
- [The promise check on 0.4, with simulated hosts](promise-check-0.4.md)
- [The promise check with real gateways](promise-check-real-gateways.md)
- [The audit of 0.5](audit.md)
- [Tests and promises that were eased in 0.3.0](eased-in-0.3.md)
- [The tests that changed in 0.4.0](eased-in-0.4.md)
- [Tests that were eased before 0.4.0, and restored](restored-tests.md)
- [Layout and names](layout-and-names.md)
- [The source stays at 94,000 lines, as nearly all of it is promised behaviour](source-size.md)
- [The first working version](first-working.md)
- [One truth, told in many ways](many-tellings.md)

### Earlier meshes, whose code has gone

- [The shape of the tree, and where counts begin](tree-shape.md)
- [Rotating relays](rotation.md)
- [A trunk or none](trunk-or-none.md)
- [The link layer: who confirms what](mesh-links.md)
- [Knowing whose readings were counted](mesh-coverage.md)
- [Repair within the round](mesh-repair.md)
- [Repairing once the round is decided](safe-repairs.md)
- [Leaving a region alone](mesh-outages.md)
- [Lending sensors to a neighbouring gateway](mesh-loans.md)
- [A tree too slow for its own orders](replanting.md)
- [Deciding a round whose coverage changes late](wide-query.md)
- [The dearest rounds](dearest-rounds.md)
- [A mesh in which sensors find their own way](mesh-protocol.md)
- [A new tree for each shift](mesh-growth.md)
- [Shifts of 96 rounds](mesh-shift-length.md)
- [Confirming reports without acknowledgements](mesh-uplink.md)
- [Rescue: who starts the search for a new way](mesh-rescue.md)
- [The search: offers go out, and only the needed sensors join](mesh-search.md)
- [Doors: a way back without the gateway](mesh-doors.md)
- [Errands that never arrived](mesh-turns.md)
- [Fades: sweeps for the values, detours for the spine](mesh-fades.md)
- [The trunk: a second way for the spine](mesh-trunk.md)
