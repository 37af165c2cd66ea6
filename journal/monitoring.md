# The example alerts against a live cluster

Rules that pass `promtool` on made-up series can still miss a real fault, so each fault was also caused for real.

Measured once, with the mesh's first protocol: Prometheus 2.42 with these files, against `oddspan up` at real time
with 6,000 sensors on two hosts. Every alert that fired also cleared, and none fired without its cause.

| fault | fired, after the fault | cleared, after its end |
|---|---|---|
| The leader killed | `StationDown` for it alone, 305 s | 20 s |
| A host killed | `NewAlarms`, 303 s; `LowCoverage`, 633 s | 16 s after acknowledging; 32 s |
| The webhook refusing from the start | `WebhookFailing`, 381 s | 34 s |
| Two stations killed | `NoRounds`, 216 s; `StationDown` for all three, 307 to 321 s | 49 s; 18 s |
| Then the third | `AlarmsUnknown`, 318 s | 18 s |

The other five alerts, and a station that is cut off, have met only made-up series. HTTPS and Alertmanager were not
tried. `RoundsNotExact` sees only the newest round at each scrape, so it misses the refusals that are saved all at
once after an outage; `NoRounds` has paged by then.

## The systemd units
They pass `systemd-analyze verify` (systemd 252), and their commands have served rounds as an unprivileged user with
`/home` and `/root` hidden and a read-only root. systemd itself has not started them.
