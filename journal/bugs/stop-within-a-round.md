# Stopping `up` within a round cost that round's record

**Found by** a model testing the operator's tools.

**How it showed.** `up` was stopped between a round's start and its verdict, as the runbook's step for a next download allows. After the next start that
round was saved as `refused`, and its record was never judged.

**Cause.** Hosts always went on from the first round that none had begun, because a host cannot know whether a station has judged the round in which it stopped.

**Fix.** The station knows. A waiting host says how far it can go back. If all hosts wait, the log has a pair, no station is absent, and this station holds no
Answer to the first round without a verdict, it starts the hosts there. All nodes boot anew, so none remembers the first try.
A station that stays up may already hold an Answer. So a host that has sent one does not stop until it hears of that round's verdict, loses its stations, or ends the round.

**Options that lost.** A host could always finish its round before it stops, but most stops would then take long, and a power cut would still cost the record.
A host could always go back by itself, but a lone station would then judge a record again that an absent one has judged.

**Cost.** The report of a host has one more field, which older stations ignore. Such a start waits up to 3 s for a pair and for an absent station. The batteries
pay for both tries, and a sensor that is learning its baseline counts the repeated readings twice.

**Tests.** `test_a_record_whose_round_was_under_way_at_a_stop_is_judged_after_it`, `test_a_host_that_is_stopped_amid_its_answers_stays_until_the_round_has_its_verdict`,
`test_hosts_that_can_go_back_play_again_a_round_that_got_no_verdict` and
`test_no_round_is_played_again_that_an_absent_station_may_have_judged`.
