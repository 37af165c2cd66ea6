# The runbook's steps left damaged stations waiting

**Found by** a model reading the runbook.

| how it showed | cause | fix |
|---|---|---|
| The last station's header or `meta` table was damaged. After the steps for one survivor, nothing was saved | A store that is rebuilt counts as having lost data, and so does the new empty one. Two such stations wait | The runbook has one procedure for any number of losses. The command says when a further station must be replaced |
| `replace-station` on such a store said only "file is not a database", which invites emptying the folder | Only a station rebuilds a store | The command says to start the station once, which keeps the sound records. The procedure begins with that |

**An option that lost.** One `--accept-loss` could release both waiting stations. That changes the log's rule for catching up, and the second command of the released steps for a backup would then be refused.

**Cost.** None.

**Tests.** `test_replacing_those_that_have_lost_data_until_one_is_left_saves_again` follows the procedure, and passed before too. The messages have
`test_replace_station_says_if_another_must_be_replaced_before_saving_resumes` and `test_a_damaged_store_is_not_replaced_before_its_station_has_kept_what_is_sound`.
