# A healed partition threw away an outage's verdicts

**Found by.** A model testing the stations.

**How it showed.** One station and the gateways were cut off from the other two. If the gateways were back before that
station, every round of the outage was saved as `refused`, and its exact records were deleted: 5 of 12 heals.

**Cause.** The leader waited for a missing station only after a time without any leader. Here it had led throughout.
It also heard only the stations that it was linked to.

**Fix.** `log/patience.py`: refusals wait for an absent station, a backlog for 1 to 10 minutes. Offers are passed on
by the third station. A record that still comes too late is kept in the store, logged, and listed by `verify`. The
cost: with a station dead, saving resumes that much later after an outage of the gateways' links, and a lone refusal
is 3 s later.

**Test.** `tests/log/test_pending_rounds.py`, with named faults and with random ones.

**What failed.** Asking the gateways whom they obeyed was not built, as a restarted one has forgotten. A first version
took a pause of the leader for doubt; the random faults showed that old beats from the socket then made an absent
station look present. Refusals now wait for the answer to a poll.
