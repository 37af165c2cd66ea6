# Records that `--accept-loss` gave up

**Found by.** A model testing the recovery of stations.

**How it showed.** A station that was later restored from a backup served the lost round, and the others its placeholder,
for good. Also, events can get other numbers and alarms other ids once a record is given up.

**Cause.** A placeholder has its record's digest, so both logs looked alike. Alarms are worked out from the log alone.

**Fix.** Each station tells where its placeholders are, and fetches those records from a peer that has none there. It
checks them against the digest that it kept, and starts afresh. The stations differ until that is done. Letting the
placeholder win was rejected, as it throws away the only copy.

**Open, and beyond the fault bound.** A record is given up only if every copy of it is damaged, and the bound allows one station to lose data.
Within it, the record is copied back and nothing changes.

The numbers and ids change if the lost round counted towards an alarm's delay, or the lost note made an event.
The log cannot prevent that: two logs that differ only in the lost record give different events, and are the same log
afterwards but for digests, from which no record can be read back. Guessing the round from its neighbours would mend some cases, and make up evidence in others. A survivor's
`derived.sqlite` may still know the old numbers, but it may be on a lost disk too, and each upgrade works it out anew. So
they would have to be saved in the log, as a note for each round with an event. That is a new stored form, and was not built.
Actions follow their alarm to its new id, if it has risen by then. Works are numbered in order too, so if a lost note planned some, a later
end of works can name the wrong ones.

**Tests.** `test_a_backup_that_is_restored_later_brings_back_all_that_was_given_up`, and the known issue and its proof in
`tests/alarms/test_given_up.py`.

**Closed in 0.4.0.** Events are now [saved in the log](../saved-events.md), so no lost record moves them. See `test_events_stay_and_go_on_whichever_record_is_given_up`.
