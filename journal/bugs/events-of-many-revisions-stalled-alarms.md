# A page of events that spanned many revisions stalled a station's alarms

**Found by** the promise check's `revisions lost_revisions`.

**How it showed.** After 12 revisions of 6,000 sensors, one station's `/api/events?after=3000` took over 5 s each time that it was asked.
The requests queued on the thread that works out the alarms, and one was answered with 503. A list of alarms could do the same.

**Cause.** An event shows its sensor's name, channel and position as of the revision in which its alarm rose. Only ten revisions held their
tables. Acknowledgements of alarms from more than that many, in turn, read a revision's files again for each event, at 0.1 to 0.2 s.

**Fix and cost.** Those three columns are held apart from the tables, for up to 2,000,000 sensors over all revisions. That is 333 revisions of
6,000 sensors, and up to 72 MB. The first page after a start still reads each revision that it names, once.

**Test.** `test_labels_under_many_revisions_in_turn_read_each_one_s_tables_once`. No attempt failed.

**It came back** when alarms began to show the `zero` of each of their values, as that column was not among those held. After 12 revisions,
no station confirmed an acknowledgement for 40 s. Zeros are now held too, which makes it up to 88 MB, and the test asks for them.
