# CI stayed green without a browser, a compiled simulator or the alerts' tests

**Found by** a model reading the project's records.

**How it showed.** A failed compile is only a warning, and the tests of the compiled radios then skipped. So did the
dashboard's tests without Chromium. Nothing ran `deploy/alerts.test.yml`.

**Cause.** Skips suit a user's machine, and CI ran the same command.

**Fix.** `.ci/run` installs all three tools, and runs the tests under `harness/skips.py`, which fails every skip. It costs CI a
download of 19 MB. `dev.py test` still skips.

**Test.** `test_under_the_plugin_a_skip_fails_and_an_expected_failure_does_not`. No attempt failed.
