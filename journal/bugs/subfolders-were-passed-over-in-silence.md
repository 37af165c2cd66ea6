# A fed folder's subfolders were passed over without a word

**Found by** a model that fed the forms of public loggers.

**How it showed.** No round came, and nothing said why.

**Cause.** The listing left them out.

**Fix.** The status names each for as long as it is there. They are not read, as one may be an archive or hold temperatures.

**Cost.** None is known.

**Test.** `test_a_folder_in_a_fed_folder_is_named`.

**Attempts that failed.** None.
