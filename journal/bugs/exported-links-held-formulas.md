# The exported links held names that a spreadsheet runs

**Found by** a model testing the HTTP interface.

**How it showed.** `=1+2`, `0012` and `MAR1` stood bare in `/api/links.csv`.

**Cause.** That was meant, so that the file could serve as a site's `links.csv`.

**Fix.** The export puts `'` before them, as every other does. A site reads past the apostrophes of a name that it does not know.

**Cost.** Version 0.4.0 cannot read such a file, if it has such names.

**Test.** `test_exported_links_stay_text_in_a_spreadsheet_and_still_serve_a_site`.

**Attempts that failed.** None.
