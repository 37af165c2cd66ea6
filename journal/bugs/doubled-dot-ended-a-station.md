# A doubled dot in one station's address ended another station

**Found by** a model reviewing what the code assumes of libraries.

**How it showed.** With `address = "10.0..3:7400"` for c, station a ended with a traceback in `UnicodeError`.

**Cause.** Python encodes every name by IDNA before it looks it up, and an empty or overlong part raises `UnicodeError`, which is
no `OSError`. The cluster file's check allowed such names.

**Fix.** `Address.parse` tries the same encoding, and refuses the file. It cost nothing, and no attempt failed.

**Test.** Two cases of the refusals in `tests/net/test_config.py`.
