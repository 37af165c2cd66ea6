# A feed's medians never came back after a revision was given up

A model testing the feed found it. After a restore and `recover-revisions --discard` or `--keep-newer`, all rounds were judged again, but none of their medians returned.
The batches named a revision that the log lacked, and each block's marks said that its rows had been made.

A loss now voids the marks ([the design](../counted-medians.md)). That sends the medians of all kept readings once more. A batch under the lost revision whose readings are forgotten still stays unsent.
`test_the_medians_of_a_lost_revision_come_back_however_it_is_settled` shows it.
