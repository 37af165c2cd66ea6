# After an acknowledgement was given up, no station listed any alarm

**Found by** a model testing the operator's tools.

**How it showed.** `--accept-loss` gave up an action and its finding. The alarm had a later event. `/api/alarms` then gave 500 at every station.

**Cause.** An alarm names its acknowledgement and its shelving by their notes, and the index had no row for the lost one.

**Fix.** The index files a row for every action that a saved alarm names. For a lost one that row has the alarm's first round, no operator, and a comment which says that
neither is known. The alarm keeps the state that its later events have saved.

**Cost.** None.

**Test.** `test_an_alarm_is_listed_though_the_action_that_its_later_events_name_is_given_up`.

**Attempts that failed.** None.
