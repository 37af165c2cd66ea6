# A changing row in the head refused each download

**Found by.** A model testing downloads.

**How it showed.** Under a row such as `Read by,Anna,Anna`, the next download was refused as being in Ben.

**Cause.** Any text that a whole channel shared was held against the last download's as a unit.

**Fix.** One of the two labels must be a known unit, or the last must be the channel's `unit`.

**Cost.** A change between two unknown units is no longer refused, unless the channel's `unit` names the first. Nothing tells it from a change of names.

**Test.** `test_a_head_row_whose_text_changes_with_each_download_is_no_unit`.

**Attempts that failed.** None.
