# A date without hyphens was read as Unix seconds

**Found by.** A model testing the clients.

**How it showed.** `/api/events?since=20270108` gave every event, and the dates of works went wrong alike.

**Cause.** Pydantic takes any number for a Unix time.

**Fix.** Times in requests are read by `datetime.fromisoformat`, and other numbers are refused with 422.

**Test.** `tests/web/test_listings.py`.
