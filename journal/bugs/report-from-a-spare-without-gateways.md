# A spare that no gateway reached reported an outage

**Found by.** A model testing the clients.

**How it showed.** Its report said that monitoring had stopped, while every round was complete.

**Cause.** Any station's reason counted, though only the leader needs the gateways.

**Fix.** Another station's reason counts only once a round is overdue.

**Test.** `tests/web/test_report_truth.py`.
