# Dates were misread as Unix seconds, or as times

**Found by.** A model testing the clients.

**How it showed.** `/api/events?since=20270108` gave every event, and works that were to start on such a date began at
once. `export --from 2027-01-01+01:00` took the zone for one o'clock.

**Cause.** Pydantic takes any number for a Unix time, and `fromisoformat` any character for the T.

**Fix.** Requests and commands share one reader, `api/iso.py`, which takes ISO 8601 and refuses the rest.

**Test.** `tests/web/test_listings.py`.
