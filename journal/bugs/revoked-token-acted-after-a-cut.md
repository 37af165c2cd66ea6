# A revoked token's action was saved when a cut ended

**Found by** a model testing under load.

**How it showed.** A station was cut off while it held a user's works. The user was revoked at the leader. When the cut ended, the works were saved, behind the revocation. Other actions and revisions could go the same way.

**Cause.** The token was checked before its note was submitted. A note then waits for any time, at any station, and the log knew nothing of its author.

**Fix.** A note may name a *bar*: the id of a note after which it is never saved. The bar travels with it in the beats. Every route gives the next list of users as its bar, so an action is saved only under the very list that allowed it.
If the users change first, the route checks its caller again, and answers 401 or submits again.

**An option that lost.** The readers could pass over such a note. But alarms, fetches and revisions would each need that rule, and so would every later release.

**Cost.** A beat has one more field. A request that has had its 503 is not saved after any change of users. A station of 0.4.0 drops the bar, so this holds once all are upgraded.

**Tests.** `test_a_request_that_its_user_s_revocation_overtakes_saves_nothing` walks every route. The log's part has `test_a_note_that_waits_at_a_paused_station_is_not_saved_after_its_bar`.
