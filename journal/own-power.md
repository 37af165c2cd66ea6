# Each sensor's own power

A mesh's life is that of the relays at its narrowest places. An owner can fit those with a larger battery or a cable, but the planner, the reports and the due dates knew only one battery.

| question | chosen | the other option, and why it lost |
|---|---|---|
| How is mains power held? | As a battery of 10⁹ mAh | As infinity or a flag. A letter cannot spell infinity, and each place that divides by a capacity would need a case |
| How does the planner use it? | It divides each sensor's charge by the size of its battery, before it sets prices | Making powered sensors aggregators by rule. That ignores where they are, and says nothing of a battery of twice the size |
| Where are the sizes kept? | In a mapping of the few that differ | In a column. A generated site of millions of sensors has no table, and each revision would hold another |
| What does a sensor know? | Its own capacity, from the installer or a letter | Nothing, as the stations do the division. With that, two of three seeds of the test lost a small battery without a report that it was low |

Earlier releases passed over a column of this name, and a log keeps its tables as they were written. So a cell that cannot be read refuses a new table, but counts as empty in a saved one.

[A few powered relays gain](predicting-and-advising.md#what-a-few-powered-relays-give) 15 to 18% at a neck, and 4% on a whole bridge.
