# Drawn clocks, and one client and one server for the gateway port

This entry covers the gateways' and the desk's side of naming rounds. [Round numbers](round-numbers.md) has the log's side,
and the schemes that lost in the model.

## The problem

One counter was the radio's clock and the round's number. A gateway that restarted was started at a number which an absent
station might have used already. On real processes that lost all of that station's verdicts.

Version 0.3.0 negotiated. A start waited up to 30 s for the absent station. Gateways reported `reached`, `finished` and `saved`,
and were sent `afresh`. The desk told two clocks apart by their lead over its own, and the log had it give numbers up. Each rule
guessed a fact that nobody had recorded: which clock a tick belongs to. Eight cases of `test_two_clocks.py` were still expected to fail.

The rules were also spread over six desk classes in a diamond, and the client was written twice, for hosts and for real gateways.

## What was built

A station that hears no running gateway draws a random clock id. Reports and replies carry it, and each Answer goes with the
names that its gateway knew before the readings. `station/clock.py` states the rules at its head.

`Desk` is one class that calls `Peers`, `Clock`, `ConfigSync`, and for hosts `Pacer` and `Placer`. `PortClient` serves both kinds of peer.
The code did not shrink. The desk, its pacing and its thread had 1,198 lines, and their six successors have about 1,230. The
negotiation went, and the states, the names and four more modules' headers took its place.

## Choices that the model did not cover

The model has no messages in flight, so these came from the real code.

| question | chosen | rejected, and why |
|---|---|---|
| Where does `after` travel? | In the report, by tick | In `Answer`. The firmware, and users who make their own Answers, would have had to fill it in |
| A reply has waited through a gateway's pause | The reply echoes the gateway's own stamp, and one over 3 s old starts nothing | Trusting it. The gateway would read an old tick at a new moment |
| A report has waited through a station's pause | The station tells its clock as it stands by its own steady clock | Telling the last reported slot, which resumes a stopped clock |
| A station takes a gateway's clock just as the gateway takes the station's | The same echo: a gateway stays until the station has heard of its move | Nothing. The two would swap clocks for ever |
| Ticks that a station never heard | It says nothing, and the log refuses them if it must | Refusing them at the desk, as for hosts. A new clock's earlier ticks may never have taken place |
| A round that is open when the clock changes | It is judged at once, on the Answers in hand | Dropping it, which throws away readings that may be enough for a verdict |

The rejected options were reasoned about, and not built.

## A wrong guess

A round without any Answer has no `after`. The first version gave its refusal all the names that the station knew, since a
refusal has no readings to be out of order. That was wrong. The next ticks of its clock follow the refusal, so it led the log
from a later clock back to a cut-off station's older verdicts. The simulation found it in 2 of 900 histories, once as rounds
out of order and once as made-up refusals. Reports now say what the gateway knows, and the refusal takes that. The first
version is in "Name each round at its source, and let only the pair number it".

## A host that comes back ahead

Hosts that are short of CPU lag together. One that is cut off waits for nobody, and comes back ahead. The desk went by the
furthest gateway, so with three hosts at 1,000 times real speed, a cut of 12 s cost the two healthy hosts 47 to 92% of their readings.

| option | outcome |
|---|---|
| The returning host waits for its radio neighbours again | Not built. The rounds that the clock has jumped would still be lost |
| A host without a station slows to real time | Not built. It does nothing at real speed, and rounds would no longer pass while all stations are down |
| The station keeps its clock, and holds the returning host until the others are level | Chosen. The 247 rounds after the heal lacked 0% of the healthy hosts' sensors, and no host rebooted |

The held host's sensors stay unreached in the rounds that it played alone, as a radio cannot live a slot twice.

One case was left, and has [a fix of its own](bugs/lone-station-outran-the-hosts.md). If the host was cut off together with a station, that station's verdicts move the log on, and the other hosts are moved up
to its end. In one run they were unreached in about 220 rounds, and whole from then on. It takes hosts that lag. In the simulated cluster, with two of three hosts held to
a third of the speed, a cut of 24 rounds cost those two all their sensors in 18 rounds. With hosts that kept up, it cost them none.

## The evidence

`harness/log/wired_faults.py` draws the model's faults on real `Port`s, desks and replicas. It adds suspended gateways and desks
that hang. It leaves out a new length of round, which a cluster refuses. Hosts are in `harness/soak`.

None of 1,000 new histories failed. They had 8,871 faults, 33,663 rounds and 3,512 late verdicts
(`python -m benchmarks.wired_faults --first 1000 --seeds 1000`). Each of these planted bugs is found:

| bug | shows as |
|---|---|
| Hosts draw clocks | A tick that is not its round's number |
| Hosts are not moved up to the log's end | A reply that leaves them behind |
| A stopped clock is resumed | Two moments under one name |
| A start awaits an absent station | No rounds |
| A gateway keeps its own clock | No rounds with every gateway |
| Answers of any clock are joined | A verdict under a name that is not its readings' |
| Stations tell no names | No rounds |
| The station adds to `after` what it knows by now | A false proof of order |

The last of these was at first found in none of 40 histories. A real desk judges within milliseconds, so it seldom knows more than
its gateways did. It took a desk that hangs, and a check of each verdict's `after` against the true times.

On real processes, two stations were paused, the gateway restarted, and the third judged ten rounds. Then that one was paused, and the gateway
restarted under the other two. When the third came back after 2 s, its ten verdicts became rounds. When it came back after the pair had saved again, all ten were served as late.

## What it costs

The desk is as fast as before. With 1,000 gateways, a report without an Answer took 19 to 22 µs of CPU in three runs, against 20 to 26 µs for 0.3.0
in alternate runs on the same busy machine. With two gateways it took 20 to 30 µs, against 23 to 26 µs.

A verdict can be late for want of proof. In `test_what_a_stand_in_judged_with_another_gateway_after_the_pair_s_last_round_is_saved`, the first
verdict is of a later moment than the pair's last round, but none of its gateways knew that round. Version 0.3.0 went by the wall clocks, and
saved it as a round if eight more followed, or else not at all. It is now late in both cases.
