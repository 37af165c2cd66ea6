# Battery reports

Mesh health knew the batteries only through the simulator's meters. A real site has none, so sensors must say what they
have spent. Every report crosses the gateway's neighbour on shift, and was to cost the worst-off sensor under 1%.

## How one travels

| way | cost, by calculation | |
|---|---|---|
| a kind of value of its own | With two channels, five kinds in place of four: a third of a bit on each of 6,000 values, at each hop to the spine | |
| a summary of the lowest few | Bounded, but in every round; and no sensor's own charge could be looked up | |
| **a second sort of note** | Nothing on other values. Notes already pass the aggregators by name, and cover nobody | chosen |

A note that a child is silent and a report from that child exclude each other, so one key serves both, and the value's
lowest bit tells them apart.

## When

By the calendar, a report a day would cost a 24,000-sensor gateway eight a round, and a small battery could run out
between two. So a sensor reports for each 2 C that it spends.

Over a day of `steady`, 1.2 reports reached the station in a round, and on `field`, with its reboots, 2.2. By calculation
that is 6 and 9 bytes, or 7 and 10 µC for the neighbour on shift. It has a sixth of the shifts, so the reports take
about 0.2% of the worst-off sensor's charge. At 24,000 sensors the same sum gives 0.5%.

A host's restart reboots every sensor, and each must then report, as it may have a new battery. All at once they would
pass a relay's limit of named values, and cost readings. Turns bound that to 64 a round on a 6,000-sensor bridge.

The first version sent the share of the battery. But a revision can change the capacity, and sensors are not told. Now
they send the charge, and the station saves it as a share of the capacity in force. Such a sensor no longer reports at
the very moment of running low, but within the next 2 C.

## Why reports are saved

Alarms are a function of the saved rounds, so that every station raises the same ones. A report that lived in one
station's memory would be gone for two days after a restart. Saved, it adds about 5 bytes to a round.

## After a battery change

Rotation already worked from the present battery's charge. A neighbour of the gateway with a new battery therefore takes
every shift until it is as worn as the others. That looks harsh, and is right: it puts the first death off longest.
