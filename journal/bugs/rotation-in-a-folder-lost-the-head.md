# A rotation in a fed folder lost the header

**Found by** a model testing the feed.

**How it showed.** Every line of the next file was held.

**Cause.** A name's cursor was dropped as soon as one look missed its file.

**Fix.** Cursors outlast their files, and a new file goes on in the stream of its name.

**Cost.** None is known.

**Test.** `test_a_file_in_a_fed_folder_keeps_its_head_through_a_rotation`.

**Attempts that failed.** None.
