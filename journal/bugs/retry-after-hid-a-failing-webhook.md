# A long `Retry-After` hid a failing webhook

**Found by** a model testing the clients.

**How it showed.** With `Retry-After: 600` no stall was shown and `WebhookFailing` never fired. With 60, a quarter of the tries
came after 5 s.

**Cause.** The stall needed two failures within 5 minutes, and the alert one in every 5. Once the stall showed, the lead moved at
once to a station that knew of no pause.

**Fix.** A pause counts as failing, and the alert also goes by the leader's stall. The lead moves only when a pause is over, which
makes it 5 s longer. A restart still cuts a pause short: saving it in the log would make alarms wait for a receiver that has just
been replaced.

**Test.** `test_a_long_pause_is_a_stall_that_no_other_leader_cuts_short`, and a case in `deploy/alerts.test.yml`.
Also `test_a_failing_leader_gives_way_between_the_end_of_a_pause_and_its_next_try`. On real stations with
`Retry-After: 20`, ten tries under three leaders came 20 to 25 s apart.
