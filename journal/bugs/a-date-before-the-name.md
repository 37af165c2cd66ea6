# A copy with its date before its name was not known as one

**Found by** a model testing the feed.

**How it showed.** A fed folder's `pier.csv` was rotated to `20270108_pier.csv` without a header, and its records were held.

**Cause.** Only a date behind the name counted as a rotation's.

**Fix.** A whole date before the name counts too.

**Cost.** None.

**Test.** `test_a_folder_s_copies_keep_their_head_though_their_date_comes_first`.
