# Projecting battery life from a short record

## One-off costs

The dashboard gave 0.6 years for a sensor that had rebooted once and then drew 313 µC a round, which is 15 years. In 40
simulated reboots, the scan for the clock cost up to 470,000 µC, over one to four rounds. A plain mean remembers that
for thousands of rounds.

`python -m benchmarks.alternatives.battery_rules SEED` (at commit e8101b7) plays 160 rounds of 1,500 sensors, once quiet and once with 40
sensors that each reboot once. The table gives the shortest projected life over that of the dearest sensor that did
not reboot, for seeds 2, 3 and 4. Above 1 is false comfort.

| rule | quiet | with reboots | names one that rebooted |
|---|---|---|---|
| mean | 1.00, 1.00, 1.00 | 0.46, 0.67, 1.00 | 2 of 3 |
| median | 1.08, 1.12, 1.05 | 1.95, 2.13, 2.73 | none |
| the eight dearest rounds left out | 1.06, 1.08, 1.03 | 1.20, 1.19, 1.20 | none |
| the eight dearest rounds counted as the ninth | 1.03, 1.05, 1.00 | 1.04, 1.05, 1.04 | none |

The last was chosen. It keeps nine numbers and a sum for each sensor. The median fails because a relay's work comes in
a minority of rounds, and shifts would make that worse. My first yardstick was the quiet run for both columns, and by
that the median looked best. But repairs really do double the busiest relays' charge, and the median only hid it.

Metering scans apart was not built. It would also excuse a sensor that reboots every few minutes, or scans for ever
because it is cut off, and those batteries do run down.

## Restarts

The record used to begin again when a host restarted, which is just when every sensor scans. A bridge of 200 sensors read
11.2 years before a restart and 0.8 after it. The rule above could not help: it forgives at most a quarter of the rounds.

The record is now in the checkpoint, at 76 B a sensor. By itself that would spend each sensor's eight forgiven rounds on a
restart or two. So the 20 rounds after a reboot of the whole mesh are not recorded either. The batteries still pay for them.

The sensor that was named had the dearest projection, and in the first ring all are projected alike, so the name was
close to arbitrary. It also ignored the charge already spent. The name now goes by charge left over projected charge.

## Shifts

With shifts, that rule gave a fifth of the true life after 25 rounds, and under half after 100 on most sites. It caught
some relay on shift, and took that for its lot. But the mean of the gateway's six neighbours was within a few percent of
its final value after 40 rounds. Each rule below was tried on the same recorded runs.

| rule | result |
|---|---|
| each sensor takes its ring's mean radio charge | Up to 15% low under drift. A neighbour that is dear to sample takes fewer shifts, so the first ring evens out its total |
| that for the outer rings, and the total for the first | Within 10% on three of four small sites. On the built-in bridge 1.2, and on `field` up to 1.5: turns are not even |
| the same, plus 2 deviations of a day's mean | The bridge comes to 1.0. With 3 or 4, good links read 0.7 to 0.9 |
| **the same, and no less than its own quiet stretches** | `field` at 1,500 sensors goes from 1.28 to 0.98 after 200 rounds. A relay that nobody can relieve shows after three shifts |

Pooling over each sensor's radio neighbours would follow `field`'s poor regions better. It was not built, as the result
would then depend on where hosts cut the mesh.

The projected life over that of the whole run, by the rounds that it rests on; above 1 is false comfort.
`python -m benchmarks.battery_life errors SITE` makes such rows. One seed each, and 6,000 sensors unless it says otherwise.

| site | rounds | years | own mean, 25 | own mean, 100 | 25 | 50 | 100 | 200 | 400 | 800 | 1,600 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `steady`, 1,500 | 2,880 | 12.5 | 0.27 | 0.43 | 0.96 | 1.00 | 0.93 | 0.93 | 0.95 | 0.95 | 0.97 |
| `drift`, 1,500 | 2,880 | 7.7 | 0.19 | 0.34 | 1.04 | 1.03 | 1.00 | 1.02 | 1.00 | 1.03 | 0.98 |
| `faults`, 1,500 | 2,880 | 12.8 | 0.25 | 0.41 | 0.91 | 0.97 | 0.91 | 0.90 | 0.92 | 0.91 | 0.96 |
| `field`, 1,500 | 2,880 | 6.9 | 0.34 | 0.63 | 1.27 | 1.35 | 1.28 | 0.98 | 1.10 | 1.10 | 1.03 |
| built-in bridge | 1,200 | 9.4 | 0.21 | 0.49 | 0.88 | 1.00 | 1.01 | 1.04 | 1.05 | 1.14 | |
| `drift` | 1,200 | 8.8 | 0.14 | 0.25 | 0.95 | 0.95 | 0.92 | 0.93 | 0.92 | 0.98 | |
| `field` | 1,200 | 6.0 | 0.21 | 0.52 | 0.91 | 1.12 | 1.26 | 1.17 | 1.20 | 1.14 | |

The rule was chosen on those, with shifts of 48 rounds. These came afterwards, all but the first with shifts of 96:

| site | rounds | years | own mean, 25 | own mean, 100 | 25 | 50 | 100 | 200 | 400 | 800 | 1,600 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `steady` | 1,200 | 9.2 | 0.26 | 0.43 | 1.19 | 1.29 | 1.21 | 1.18 | 1.20 | 1.25 | |
| `steady` | 2,880 | 10.5 | 0.19 | 0.27 | 0.91 | 1.02 | 1.03 | 1.01 | 1.02 | 0.99 | 1.05 |
| `drift` | 1,000 | 7.2 | 0.16 | 0.22 | 1.11 | 1.13 | 1.03 | 0.99 | 1.05 | 1.06 | |
| `field` | 2,880 | 5.5 | 0.13 | 0.29 | 0.64 | 0.82 | 0.98 | 1.13 | 1.23 | 1.30 | 1.13 |
| built-in bridge | 1,300 | 7.4 | 0.29 | 0.37 | 1.04 | 1.23 | 1.31 | 1.29 | 1.27 | 1.27 | |

The rule assumes a fair rotation, and errs by a third where there is none. In the first and last of these runs, the two
or three sensors nearest to a landmark ended the spine again and again. On `field`, a short run is
mostly the repair of the survey, and later a few sensors beside poor links work harder than their ring.

## Until the batteries run out

`python -m benchmarks.battery_life deaths`, with other sizes and seeds. Each projection is from 50 rounds.

| sensors | battery, mAh | first death, projected | in fact |
|---|---|---|---|
| 600 | 0.25 | 1,701 | 1,745 |
| 200 | 0.1 | 619 | 676 |
| 200 | 0.05 | 325 | 259 |

The last battery holds only five shifts, so one shift too many empties it.

## Erring on the short side

The rule for shifts was up to a third too long, and 1.8 times the meters with 24,000 sensors. No short record can tell a relay that
takes more than its share from one whose turn came early. A life that is too long is the dangerous error.

| option | outcome |
|---|---|
| A wider margin | Not tried again. It would fit the sites at hand, and three or four deviations had already cost good links a third |
| No figure before a day | Not built. `check` and a short `run` would say nothing, even of a mesh that lasts a month |
| Each sensor's plain mean | Never above 1.02 in the six runs that recorded it. But one reboot shows for hours, as above. `run` uses it, since it prints the meters too |
| **The greater of its own mean and its share of its ring's** | Chosen. The greatest of many short means is seldom below the greatest long one |

Each cell has the chosen rule and then the former, over the whole run's metered life. The `drift` rows are of the firmware of that day,
and the others of 91df9bd's. The rule was fixed before any of these had been seen.

| site | mesh | rounds | years | 25 | 100 | 400 | 1,600 | 2,879 |
|---|---|---|---|---|---|---|---|---|
| bridge, 600 | grown | 5,760 | 14.6 | 0.34, 0.77 | 0.45, 0.79 | 0.75, 0.80 | 0.88, 0.88 | 1.02, 1.02 |
| bridge, 600 | planned | 5,760 | 14.2 | 0.17, 0.52 | 0.34, 0.64 | 0.32, 0.68 | 0.79, 0.83 | 0.94, 0.94 |
| `drift`, 600 | grown | 2,880 | 12.1 | 0.21, 0.85 | 0.30, 0.83 | 0.65, 0.84 | 0.89, 0.89 | |
| `drift`, 600 | planned | 2,880 | 8.8 | 0.26, 0.56 | 0.41, 0.88 | 0.34, 0.81 | 0.95, 1.03 | |
| `field`, 1,500 | grown | 5,760 | 7.6 | 0.26, 1.09 | 0.48, 1.24 | 0.74, 1.10 | 0.93, 0.99 | 0.97, 0.97 |
| `field`, 1,500 | planned | 2,880 | 5.6 | 0.19, 0.28 | 0.43, 0.57 | 0.58, 0.94 | 0.96, 1.04 | 0.98, 0.98 |
| `field`, 6,000 | grown | 2,880 | 6.2 | 0.20, 0.93 | 0.37, 1.42 | 0.62, 1.04 | 0.82, 0.99 | 1.00, 1.00 |
| `steel`, 1,500 | planned | 5,760 | 3.3 | 0.30, 0.68 | 0.43, 0.80 | 0.41, 0.85 | 0.80, 0.87 | 0.94, 0.94 |

The one figure above 1 is a first day that was 2% cheaper than two days. The site of 24,000 was not played again: a day of it takes hours.

The price is a figure that is far too short in the first hours. Warning by it would turn every healthy bridge amber on its first day, so
the former figure stays beside it, named as an assumption, and decides the warnings.

A reader takes the kinder of two figures, though, and takes a missing warning for a pass. Dividing the former figure by 1.5 would cover its worst
error here. But `field` with 6,000 sensors had once read 0.64 of its 5.5 years after 25 rounds, and would then be condemned at 2.3. So the former
figure is no longer shown. It can only condemn a site, the cautious one can only pass it, and between them the answer is "too early to tell". After
2,880 rounds the two are the same. A planned mesh on poor links can still be condemned wrongly at first: see `field` and `steel` above.
With 150 sensors and a wrong survey, the former figure is 2.8 years after 20 rounds, while after 100 even the cautious one is 5.0.

## A warning needs a record

The figure with turns still condemned sound meshes. It carries a margin that errs short, and a planned mesh's first 90 rounds hold a
census and routes from a survey that may be wrong. In the table above it fell to 0.28 of the true life after 25 rounds, 0.57 after 100,
0.68 after 400 and 0.83 after 1,600.

| option | outcome |
|---|---|
| No warning before 2,880 rounds | Not built. A mesh that lasts a month would be silent for a day |
| Leave the first 120 rounds out of the record | Not built. A short `run` would have no life at all, and a storm in the third hour condemns as wrongly |
| Each ring's quiet stretches | Not built. Once every member has had a rest the sum is that of an idle ring, so a true warning would come and go |
| **Count the radio's charge by the cube root of the part of a day that is recorded** | Chosen. That is 0.21, 0.33, 0.52 and 0.82 at those lengths, under every error in the table. It needs no state, and only grows |

The power was fitted to that table, so it bounds the errors seen and proves nothing of others. The price is a later warning. A site whose
relays spend twice the allowance is condemned after about 360 rounds, and one that spends 10% too much after about 2,100. Until then it reads
"too early to tell" beside its cautious life. Sampling and sleep are known, and condemn a site at once.

`check` plays the survey as the truth, so it has no such start to doubt. It only lost the margin, which errs the wrong way for a warning.
