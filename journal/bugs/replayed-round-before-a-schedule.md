# A host crashed when it played a round again that lay before its gateway's newest schedule

**Found by** the soak, on scaled seed 970065.

**How it showed.** The stations had lost their last rounds, and a host started again from a checkpoint of a later round. It ended with
`OverflowError` in the first round that it played again.

**Cause.** A start can go back ten rounds, so the flash can hold a schedule that is dated ahead. A parcel bears its schedule's age, which
cannot be negative. A schedule that already serves is not affected, as it starts at least twelve rounds after its date.

**Fix and cost.** The gateway sends no parcel until its round has reached that date, as a sensor waits with a route that is dated ahead.
Letters can so wait up to ten rounds after such a start. No other run changes.

A deputy's graft starts sooner, and [its reports had the same bug](host-crashed-on-dates-ahead-of-its-round.md).

**Tests.** `test_a_gateway_plays_a_round_again_that_lies_before_the_schedule_in_its_flash` and `test_a_mesh_plays_rounds_again_from_before_its_latest_schedule`.
