# Paging could fail without a word

**Found by** a model reviewing what the code assumes of Alertmanager and httpx.

| how it showed | cause | fix |
|---|---|---|
| One silent SOCKS handshake ended a station's paging, unlogged | httpcore reads it without a time limit, and only the webhook had a limit of its own | Both senders make the same bounded request |
| A wrong password for Alertmanager gave one line in the log | No status and no rule went by it | A warning in the status, and two rules |
| `OddspanNotSaving` was mailed, not paged | The example had no route for it | It has one. A new label would have left the alerts of 0.4.0 firing |
| A company's own authority gave only `ConnectError` | httpx trusts certifi alone, and wraps the cause | The system's authorities count too, and the cause is named |
| A range in `NO_PROXY` was passed over | urllib matches only names | Ranges are matched |

It cost nothing. The warning was first a new kind of stall, but a client of 0.4.0 then said that the URL "is not a station".

**Test.** `test_a_request_through_a_silent_proxy_is_given_up_and_tried_again`, `test_a_pager_that_cannot_be_reached_shows_in_the_status_until_it_can`,
`test_the_example_routes_send_damage_to_the_pager`, a case in `deploy/alerts.test.yml`, and the last two in `tests/alarms/test_receiver.py`.
