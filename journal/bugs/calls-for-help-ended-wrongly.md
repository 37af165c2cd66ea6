# Calls for help that ended too soon, or never

**Found by** a model reading the journal, and one testing the clients.

| how it showed | cause | fix |
|---|---|---|
| A station whose folder was replaced never sent `saving_again` | The id held a round that only that folder knew | The id counts the outages that the log has seen end, and a station that has lost its folder ends the next |
| Nor did one whose folder was put back to a copy from before its last start | The copy does not say that it is old | The other stations know of a later start, so it counts as replaced |
| A leader's restart resolved `OddspanNotSaving` while the feed was dead | A start knows of no standstill, and only the webhook allowed for that | `Pager.has_ended` decides for both, and the alert bears its count of `rounds` |
| After the site was renamed, the alert fired for a week | A station knew its own alert by the site's name | It goes by the log |

A leader that calls because no rounds come can still save. So an open call also goes in the log whenever its station has a pair, which outlasts any rollback of the folder.
`test_a_folder_that_is_rolled_back_amid_a_standstill_takes_its_call_for_help_back` shows that.

**Cost.** A replaced station may send `saving_again` for an id that was never used.

**What stays open.** In two cases, all that is left is just what a history without that call would have left.

| case | the only fix | why it is worse |
|---|---|---|
| The folder goes back to a snapshot, the station has been alone since its call, and no other knows of a start since | A `saving_again` after every such start | Each ordinary restart would send an id that was never used. A receiver that refuses one would get it for ever |
| A restore loses the folder, and the log's count of ended outages too | One id for all of a station's outages | A receiver that drops repeats by their id would drop the next outage's page |

A station acts only on what is left, so it must send the same in both histories. In the first case it is therefore wrong in one of them. In the second, any number of outages may have been lost, so no finite list of unique ids is sure to have the open one.

**Test.** `test_a_call_for_help_is_taken_back_after_a_restart`, `test_a_restart_takes_back_no_call_for_help_before_a_round_is_saved` and
`test_a_call_for_help_ends_though_the_site_was_renamed_meanwhile`.
`test_a_station_learns_that_its_folder_is_from_before_its_last_start` has the copy.
`test_a_folder_that_is_rolled_back_to_before_a_call_for_help_takes_that_back` and `test_a_call_for_help_is_taken_back_though_a_restore_has_lost_the_one_before` are expected to fail.
