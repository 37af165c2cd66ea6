# A restore behind a feed dated live damage back to the backup

**Found by** a model testing the operator's tools.

**How it showed.** A hanger cracked in round 800, and the log went on from a backup of round 19. Its alarm rose in round 19, said ten rounds later that it could be reset, and had no event at the true onset.

**Cause.** The station on the backup paged the damage while it was alone. It told the log of that page before the feed had judged the lost rounds again.

**Fix.** A page now keeps its round's time, and the log hears of it once it has a round as new. It waits for a minute, and then for as long as rounds are saved at over twice their usual pace.

**Cost.** `saving_again` waits as long. If the feed begins over a minute later, the alarm rises [with its page's time](late-feed-backdated-damage.md).

**Test.** `test_damage_that_was_paged_during_a_restore_rises_in_its_own_round`.
