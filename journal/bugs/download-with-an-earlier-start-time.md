# A download with an earlier one's `start_time` was misdated and played again

**Found by** a model testing next downloads. The last two cases below were found by the model that fixed it.

**How it showed.** Two downloads of elapsed times began at 00:00 and 00:20. The third was the logger's whole memory, from 00:00 again. `up` noted that
revision 1 stays in force, and played it from 00:20. So 12 records were saved twice, and 24 rounds were dated 20 minutes late.
Moving `start_time` by two hours then played the whole file again. An older download that was never played left its `start_time` in force.
A download with its own dates, after one that needed a `start_time`, was not played at all.

**Cause.** A folder that equals an earlier revision was taken for a stale one, while its readings file was still played. And the file was compared with
the log at one offset. The rounds before a gap that it fills never fit there, so it was not known again.

**Fix.** Such a folder still undoes nothing else, but the `[readings]` that `up` saved from it go on following it. A setting from
`oddspan revise` stays in force. If it has been played, and the file contradicts the last round and most others, or its own dates have moved, `up` refuses and names the
setting. So it does if the setting cannot read the file. The comparison goes back from the last round, and ends at a difference before a
jump in the log's times.

**Cost.** An old copy of `site.toml` beside a later file brings back its `[readings]`, as in 0.2.0, and `up` prints that. Such a
revision's `site.toml` loses its comments if it differs from the folder's in anything else.

**What no rule can know.** If the log's readings are too few or too even to tell two files apart, and their dates do not, a setting from `oddspan revise` stays in force, with a note.

**Test.** `test_a_download_that_begins_where_the_first_did_plays_no_record_again` and the six after it, and
`test_a_file_that_fills_an_earlier_gap_is_known_by_the_rounds_after_that`.

**Attempts that failed.** The first fix brought back only `start_time`. A model testing the operator's tools had meanwhile shown
the same with `headings`, where `complete` rounds flagged the wrong sensor. And a new file's other interval was at first taken for a jump,
so one equal round could skip its first records. The rounds after a jump must now go by the file's interval.
