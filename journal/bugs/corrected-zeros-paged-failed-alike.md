# Correcting other sensors' zeros paged that they had failed alike

**Found by** a model testing the alarms.

**How it showed.** Three twins of an outlier had a wrong zero. In the first round of the revision that corrected it, they were unreached. When they came back, the acknowledged alarm rose again.

**Cause.** Since creeping members are followed across revisions, the check for lacking twins also counted rounds in which they had been read under their old zeros.

**Fix.** It counts only rounds under the channel's present terms.

**Cost.** Members that fail alike in the very round in which regauged sensors come back do not page, as before that change.

**Test.** `test_twins_whose_zeros_are_corrected_by_radio_have_not_failed_alike`.
