# Named users, and paging through Alertmanager

A trial of the product shelved a cracked hanger for 30 days with no name, and acknowledged another as "Chief Engineer". The shipped alert said only how many alarms waited.
Neither decision rests on a measurement, so only the chosen designs were built.

## Where the users are kept

| option | result |
|---|---|
| A file beside each station's keys | Each change must be copied to three machines, and a missed copy keeps a revoked token alive |
| Tokens signed with the cluster's token, and a list of the revoked in the log | A lost note brings a token back, and changing the cluster's token ends them all |
| One note for each change | A lost note brings a token back |
| **The whole list in each note, `users-N`** | The log saves an id once, so changes cannot overwrite each other. If the last note is lost, no user is valid, and the cluster's token adds them again |

A station that lags must not call a new token wrong, as the dashboard would then ask for another. So a token begins with the number of the change that made it.
A station that lacks that change catches up or answers 503. Every action by a user waits for the same catching up, so no revoked token acts.

On loopback, requiring a token for reading once a user exists would have stopped the tutorial's `curl` and Prometheus at that moment. Only actions need one there.

## What is sent to Alertmanager

| option | result |
|---|---|
| A Prometheus rule over one series for each alarm | A flood makes thousands of series, and a page waits for a scrape. A dead station resolves its alerts |
| The webhook's deliveries, translated | Alertmanager forgets its alerts when it restarts, and wants a state, not changes |
| Repeating what fires, with the usual expiry of minutes | When the stations die, everyone is told that the crack is resolved |
| **Asking it what fires, and making that equal to the log's unacknowledged alarms** | No station remembers anything, and any can do it. Alerts last a week, so only the log resolves them |

An acknowledged alarm could have gone on firing under another label, but that is a new alert, and would page the person who had just answered.
