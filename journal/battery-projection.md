# Projecting battery life from a short record

The dashboard gave 0.6 years for a sensor that had rebooted once and then drew 313 µC a round, which is 15 years. In 40
simulated reboots, the scan for the clock cost up to 470,000 µC, over one to four rounds. A plain mean remembers that
for thousands of rounds.

`python -m benchmarks.alternatives.battery_rules SEED` plays 160 rounds of 1,500 sensors, once quiet and once with 40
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

The record begins again when a host restarts, as the dearest rounds are not in its checkpoint. A record shorter than a
whole rotation of relays still misjudges them, whichever the rule.
