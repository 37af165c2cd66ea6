# A dead link of the gateway outlasted its 30 rounds

**Found by** models running the mesh's tests after a change to the cells, which made a test's one seed meet it.

**How it showed.** A link from the gateway to one of its children died in round 40. The next schedule should be made in round 74. On 2 to 4 seeds of 12, before and after that change, it came 11 to 32 rounds later, or not by round 125.

**Cause.** The deaf child was adopted elsewhere. Whenever it missed its foster parent's confirmation, it sent a copy by the backups, and first to the gateway. The gateway heard that, took the link for alive, and began its 30 rounds afresh.

**Fix and cost.** A seated child counts as heard only in its cell. All 12 seeds now make the schedule in round 74. A link that comes back is trusted once its child has returned to its seat, and no longer at the first copy.

**What failed.** I first blamed a lost frame that made the gateway forget the child's complaints. Keeping them changed nothing. Asking for two rounds of hearing cured it, but was a round late for a link that had truly come back.

**Test.** `test_one_dead_link_of_the_gateway_ends_one_shift_if_it_lasts`, which failed without the fix.
