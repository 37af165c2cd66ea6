# `up` wrote logins where every user could read them

**Found by** a model testing the HTTP interface.

**How it showed.** `cluster.toml` held the passwords in `--webhook` and `--alertmanager`, with the mode 0644.

**Cause.** The file had the default mode.

**Fix.** Only its owner can read it.

**Cost.** None.

**Test.** `test_only_its_owner_can_read_the_logins_that_up_writes_down`.

**Attempts that failed.** None.
