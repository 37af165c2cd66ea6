# A new folder after a restore gave readings their old zero

**Found by** the feed's trials.

**How it showed.** A round had been judged again without a replaced gauge, whose reading came as a late verdict. With a new folder, a further late record had that reading judged under the round's own revision.

**Cause.** Only the lost folder had known of the lost revision.

**Fix.** As it reads the log, the feed notes which readings that has only under a later revision than their round's. No earlier one takes them.

**Cost.** A row for each verdict on such a round.

**Test.** `test_a_new_folder_after_a_restore_gives_no_reading_its_outdated_zero`.
