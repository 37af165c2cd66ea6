# One pager for the webhook and Alertmanager

The two senders each decided what an outage is and what goes ahead. Each lacked fixes that the other had, and each had conditions under
which no station sent a saved alarm. Now `paging/pager.py` decides, and the senders deliver through `paging/receiver.py`. Every outage test
in `tests/alarms/test_outages.py` runs with each sender alone, as a webhook had hidden Alertmanager's faults.

## Who tells

| option | result |
|---|---|
| The leader, and a lone station with pending rounds | The old rule. It was silent for a lone station without readings, and for a leader that keeps the lead by its gateways |
| The leader, or the first fit station if the leader is unfit | One sender at a time. But it needs the leader to know that it fails, which one without a webhook in its file does not |
| Every station, always | Every page comes three times |
| **The leader at once, and any station after 15 s without progress** | It needs no knowledge of why the leader is silent. Stations wait 15, 18 and 21 s, so one is usually enough |

Three things keep the repeats down, and each is a note in the log that 0.4.0 passes over.

- Progress is noted after 2 s as well as after about 20 deliveries, so a slow receiver does not look like a silent leader. A station that sees another's
  progress gives way. No two stations note after the same count, so two that post in step still see each other.
- A pause that the receiver asks for is shared. The station that was asked waits 5 s longer, so that a broken proxy cannot keep the others out for good.
- Alarms that went ahead of a refused delivery are noted. Without that, the first version paged each of them three times.

A station that is alone can read none of those, so it tells all that its log does not show as told, once.

## What a pause holds up

`Retry-After` used to stop everything. Now it holds for whatever was refused before, and a new alarm is tried once, 15 s after the refusals began.
The refused delivery and the refused alarms then take turns, one request for each pause. Giving each its own pause was tried, and sent
requests in pairs, of which the second came inside the pause.

## Costs

- A receiver that is down is tried by three stations, not one, each at least every 30 s.
- A station that is cut off repeats the last deliveries that its log does not show as accepted, and fires once the alerts that it does not know to have been sent.
- Each try of an Alertmanager makes one more request, for its clock and its start. In return, alerts that it holds are renewed once an hour and not every minute.
- The id of `not_saving` counts the station's outages, and no longer holds a round. `round` has that.
- A round with over 64 KiB of events makes several deliveries.
