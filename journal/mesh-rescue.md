# Rescue: who starts the search for a new way

This is the first design. [The search](mesh-search.md) has since replaced its open offers.

## The problem

A sensor that hears no confirmation cannot tell a lost frame from a dead parent, and the first is far more common.
If it searches at once, the mesh spends its battery on false alarms. If it waits a round, 99.99% is out of reach on `field`.

## The choice

Only the gateway knows for certain who is missing, from the contributor lists. So a sensor in doubt only listens, in three fixed
windows, and the gateway asks neighbours of the missing to offer. It does not say which to take, and never learns the outcome except as values that arrive.
A healthy round costs no bytes for any of this.

When more than 96 go missing, an aggregator has, and errands cannot name them all. Then offers are open, and whoever joins offers in turn.

## What was built and failed

| design | result |
|---|---|
| a parent sends beacons to any silent child, by itself | 100 to 180 KB a round on `field`, nearly all for children that had moved or lost one frame. Parents now report the silence, and the gateway orders the train |
| mend a wrong survey in round 0 by open offers | 4,663 joins in one round, a tree far deeper than its slots allowed, and refused rounds after it. Round 0 now grows a proper tree and starts again |
| an offer names one sensor | the few helpers were spent on the dead relay, and on orphans that were not listening. An offer now names all of its sender's missing neighbours |
| growth and rescue share a tag | stranded sensors joined the next shift's tree, which carried nothing yet |
| all gateways send helpers' trains in the same round | at a border the trains jammed each other for ever. Each gateway draws its round |
| any sensor in doubt takes any gateway's offer | one lost frame moved sensors across a border. Now only one that has not heard its parent does |
| a gateway tries all three windows for a lost neighbour's sensors | its answer came after the stations had asked the others, and its whole healthy mesh was left out. Lockstep runs never showed it. They now get one rescue, and a late gateway is asked at once |
| after an open rescue, always ask first who is still missing | a helper that died in the rescue cost 130 to 2,400 sensors, as the query used up the next window. Its silence now repeats the rescue first: 0 lost |

Growing a tree before every round 0 was not built: by the sums it takes that round over a fifth of raw on a site whose survey is right.

## What is left

- An open rescue and the query after it take about 10 s, so a round has room for two at most.
- The gateway holds its verdict for sensors that went missing lately, so a death or an outage delays verdicts for some rounds.
- At most 128 errands fit a window. On `decay` the orphans at a change of shift can outnumber them.
