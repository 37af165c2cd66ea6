# An added gauge stopped every station's alarms for good

**Found by.** A model testing the feed.

**How it showed.** A gauge's records were held until a revision added it, and they stood out. The second of its late verdicts raised `IndexError` in the alarms of every station, again after each restart. A later overload paged nobody.

**Cause.** A late verdict looked its alarms' sensors up in the site of the last round. It can be under a later revision, which has further sensors.

**Fix.** Late verdicts get the latest saved revision, which has every sensor that any earlier verdict can have named. A log that was stuck goes on, as the index only tries the record again. [The fallback](../paging-without-the-index.md) closes the whole kind.

**Cost.** A late verdict can judge whether a spell is serious by a threshold that the rounds take up a moment later.

**Test.** `test_late_verdicts_under_a_revision_that_no_round_has_had_stop_no_alarm`.

**Attempts that failed.** The later of the last round's revision and the verdict's own is not enough. The next late verdict can be under the earlier one again, while the new gauge has an alarm.
