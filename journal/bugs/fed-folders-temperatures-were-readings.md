# A fed folder's temperatures were judged as strain

**Found by** a model testing the feed.

**How it showed.** Every sensor was saved as -10, and a false `low` alarm rose.

**Cause.** Every table in the folder was taken as readings, even one that `--temperatures` named.

**Fix.** A folder leaves a file to the source that names it, and takes `temperatures*` as temperatures. Likewise a message belongs to the narrower of two topics.

**Cost.** A file with both, in a fed folder, must now be given to `--feed` by its name.

**Test.** `test_a_folder_s_temperatures_are_not_its_readings`, `test_a_topic_of_temperatures_under_the_readings_wildcard_gives_no_readings`.

**Attempts that failed.** None.
