# A feed's medians never came back after a revision was given up

A model testing the feed found it. After a restore and `recover-revisions --discard` or `--keep-newer`, all rounds were judged again, but none of their medians returned.
The batches named a revision that the log lacked, and each block's marks said that its rows had been made.

A loss now voids the marks ([the design](../counted-medians.md)). That sends the medians of all kept readings once more.
Batches whose readings are forgotten pass to the revision that takes the lost one's place, with a gap for each sensor that this reads otherwise.
`test_the_medians_of_a_lost_revision_come_back_however_it_is_settled` and `test_a_lost_revisions_medians_come_back_though_their_readings_are_forgotten` show it.
