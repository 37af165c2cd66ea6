# A station that was added again accepted a revoked key

**Found by** a model testing the operator's tools, on real processes.

**How it showed.** c was removed, a feed's key was revoked, and c was added again by the runbook. It took the stolen key's connection, and that feed's rounds were saved.

**The cause.** A revocation went only to the folders of the processes that were listed then, and `oddspan keys` left alone any folder that had a key. A changed token was missed in the same way.

**The fix.** `oddspan keys` brings the list and the token up to date in every listed folder. A process also heeds a list that lies beside its own folder, where an operator may well put it.

**Test.** `test_a_station_that_is_listed_again_gets_the_revocations_and_the_token_that_it_has_missed`.
