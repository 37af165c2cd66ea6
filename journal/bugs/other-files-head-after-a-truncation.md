# In a fed folder, one logger's lines were read under another's header

**Found by** a model that tried to break the feed's redesign.

**How it showed.** A slack hanger's readings were given to a sound one.

**Cause.** `pier_20417.csv` passed for a dated copy of `pier.csv`. It joined that file's stream, whose last head the next file inherits.

**Fix.** A serial number is no date. And a file with a head joins another's stream only while that one is being rotated. It has no known cost, and no attempt failed.

**Test.** `test_another_file_s_head_in_a_fed_folder_never_becomes_a_truncated_file_s`.
