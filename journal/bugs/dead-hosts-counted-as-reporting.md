# Dead hosts went on being counted as reporting

**Found by.** A model testing the clients.

**How it showed.** With every host killed, `oddspan_hosts_reporting` kept its full count, and `/api/health` its figures.

**Cause.** A host was dropped only if it lagged behind another's report.

**Fix.** A host's report goes when its connection does.

**Test.** `tests/station/test_port_server.py`.
