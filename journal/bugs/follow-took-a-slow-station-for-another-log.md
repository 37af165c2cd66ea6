# `follow` took a slow station for another log

**Found by.** A model reading the project's records.

**How it showed.** A station that was saving, and behind the client's round for over 5 s, ended `follow` with "it holds
another log".

**Cause.** The client went by the time alone.

**Fix.** It now asks for that round, which a station denies only after checking with the others.

**Test.** `tests/web/test_client.py`.
