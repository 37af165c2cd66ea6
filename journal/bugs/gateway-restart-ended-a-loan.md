# A gateway's restart made a lone station give up its borrowed revision

**Found by** a model testing the webhook.

**How it showed.** A lone station had borrowed a revision, and its gateway restarted. It went back to revision 0, paged a sound sensor and missed a
failed one. Over 30 rounds were then saved as `refused`.

**Cause.** A gateway holds revisions in memory. A lender that reported fewer was taken for one that a restored log had told to forget them.

**Fix and cost.** A peer that is not running when it connects, and lacks borrowed revisions, is given them before it is started. One that forgets them
while it is connected still ends the loan. After a restore, such a station can so hand a lost revision to a restarted peer once, until the leader takes it back.

**Test.** `test_a_source_that_has_restarted_gets_the_borrowed_revision_back`, and the next.

**Attempts that failed.** None.
