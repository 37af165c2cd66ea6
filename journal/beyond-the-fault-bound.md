# What is left because it lies beyond the fault bound

Three stations are promised to bear one fault: one that is down, cut off, wrong about the time, or back on an old or empty disk. These cases were looked at again, and left.

## Nothing is saved if one station restarts just after another went down

This held for as long as the other was down, until [membership](membership.md) cut it to the first minute.

A station that starts cannot tell whether its folder is the one that it left, or an older copy. Suppose that a and b saved a round, a is down, and b starts on a copy from before it.
If b and c formed a pair, they would save another round under that number, and a confirmed one would be lost. From inside, that is the same as a plain restart. So a start
hears from both others before it votes.

Trusting the folder would give up the promise about old disks to gain availability in a double fault. Meanwhile verdicts are kept as pending and their alarms are paged, so
the wait costs no reading and no page. An operator who knows more can end it with `go-on-without` or `replace-station`.

Likewise, rounds stay pending for up to 10 minutes if gateways fail along with a station. That station may hold verdicts for them, and a refusal that is saved can never be replaced.

## Two disks that lose data

A round is confirmed once two disks have it. If one of those is rolled back and the other loses its data, no copy and no trace of the round is left, so no rule can notice it. Confirming on three
disks would mend that, and would stop all saving whenever one station is down, which is the common fault.

A pending verdict is on one disk by definition: its station has no other to reach. Its alarm is paged before it is safe, because a page that waits for a pair may come too late.

## Two wrong clocks

The time of a round, and the floor of the webhook's `sequence`, go by the middle of the clocks. Two clocks that are wrong alike, against one that is right, give exactly the messages of two that are
right against one that is wrong. Whatever is done must be the same in both cases, and the second is the one that is promised. Only a source of time outside the cluster could tell them apart, and that is the job of the
machines' time service. A time labels a round and decides nothing, and a receiver that goes by `Idempotency-Key` loses no delivery.
