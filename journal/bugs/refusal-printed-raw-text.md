# A refusal printed another operator's escape codes

**Found by.** A model testing the clients.

**How it showed.** `end-works` wrote a colleague's name as it was, with a code that wiped the line.

**Cause.** Refusals did not pass through `printable`, as all other output does.

**Fix.** They do now, in the one place that prints them.

**Test.** `tests/web/test_listings.py`.
