# Alerts that could not be acknowledged, or came back

**Found by** a model reviewing what the code assumes of Alertmanager, and two testing the clients and the operator's tools.

| how it showed | cause | fix |
|---|---|---|
| Without a webhook, a lone station's page under another id fired for a week | Only the webhook told the log of such ids | The pager does so for both senders |
| A station that was cut off revived an acknowledged alert in every round | It posted all its rises whenever a round came | It posts each once, and again only if Alertmanager has restarted |
| After a restore, a lost alarm's alert fired for a week | Any id that the log lacked was left alone | Only an unsaved one is, while some station calls for help. Others end as lost |

Posting once needed a second rule. The other stations used to resolve a lone station's further rise of an acknowledged alarm, and only its repeats kept that firing.
They now leave it until the station is back.

**Cost.** A lost alarm is no longer escalated. It has been paged, the outcome says that nobody acknowledged it, and damage that lasts rises again.

**Test.** `test_a_page_under_another_id_than_the_logs_ends_with_its_alarm`, `test_a_station_that_is_cut_off_does_not_page_an_acknowledged_alarm_again`,
`test_the_alert_of_an_alarm_that_a_restore_has_lost_ends_and_says_so` and `test_a_rise_that_only_a_lone_station_knows_of_is_not_resolved_by_the_others`.
