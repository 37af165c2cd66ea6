# Alerts went by the stations' clocks

**Found by** a model reviewing what the code assumes of Alertmanager.

**How it showed.** With stations 0.1 s ahead of Alertmanager, an acknowledged alert never resolved. With one station a month behind, open alerts were resolved.

**Cause.** Alertmanager holds `endsAt` against its own clock. It ignores an end that is still ahead if it has a later one, and takes a past one for resolved.

**Fix.** All times come from the `Date` header of its last answer, which is rounded down. Should a proxy's clock have set that header, the next try ends
the alert at its `updatedAt`. It cost one more request for each try.

**Test.** `test_an_alert_fires_and_resolves_whatever_a_stations_clock_says`. No attempt failed.
