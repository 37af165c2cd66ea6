# Calls for help that ended too soon, or never

**Found by** a model reading the journal, and one testing the clients.

| how it showed | cause | fix |
|---|---|---|
| A station whose folder was replaced never sent `saving_again` | The id held a round that only that folder knew | The id counts the outages that the log has seen end, and a station that has lost its folder ends the next |
| A leader's restart resolved `OddspanNotSaving` while the feed was dead | A start knows of no standstill, and only the webhook allowed for that | `Pager.has_ended` decides for both, and the alert bears its count of `rounds` |
| After the site was renamed, the alert fired for a week | A station knew its own alert by the site's name | It goes by the log |

Saving the open call in the log was no option, as a station that calls for help can seldom save.

**Cost.** A replaced station may send `saving_again` for an id that was never used. A folder that is rolled back to a copy, and does not know it, still forgets.
Its disk and the log are then just those of a station that was killed as the copy was taken, and never called. So the only fix is a `saving_again` at every such start, for an outage that nearly never was.

**Test.** `test_a_call_for_help_is_taken_back_after_a_restart`, `test_a_restart_takes_back_no_call_for_help_before_a_round_is_saved` and
`test_a_call_for_help_ends_though_the_site_was_renamed_meanwhile`.
`test_a_folder_that_is_rolled_back_to_before_a_call_for_help_takes_that_back` is the expected failure for what is left.
