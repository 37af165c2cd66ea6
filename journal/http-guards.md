# Guards that every route has

Each route had to remember to check its caller, to know a repeat, to catch up and to count its memory, and the newer ones forgot.
Now each guard stands once, and `tests/web/test_every_route.py` takes its routes from the station's own description.

## Who may save

| option | result |
|---|---|
| Check when the head arrives, as before | A client that holds its body back can never be revoked |
| Check again after the body | A lagging station does not know of the revocation, and a revision is then checked for up to 40 s |
| **Catch up and check again just before the note is handed to the log** | No client can widen the gap. A change of users is also checked against the list that it replaces, so that has no gap at all |
| Let the log or the index refuse a note that comes after its user's revocation | It closes the last gap, but changes the log's rules or every kind of note, and the stations of 0.4.0 would not do it |

So an action that a station has accepted in full before a revocation can still be saved after it, if that station is paused or cut off in between.
Its user had the right when it was accepted, and can no longer change it.

## What may be old

| option | result |
|---|---|
| Mark answers while the station's status says that it is not saving | A paused or lagging station does not know that |
| Refuse whatever cannot be checked | The last station alive would show its operators no alarms |
| **Check with another station, and mark the answer if that fails** | One exchange for each request. A station without a pair does not try, so it answers at once |

## Memory

| option | result |
|---|---|
| Refuse large answers and new connections once an allowance is used | Some dozens of stalled readers, or some silent connections without a token, lock everybody out |
| **Drop those who have kept the station waiting longest** | A stalled client loses only its own answer. Nobody is dropped within 1 s, so the clients of a dead station can all arrive at once |

An answer also costs memory while it is worked out, and requests take turns in the threads, so all of them would grow side by side. Hence each route works on eight at a time.
One limit for all routes would let the readers of history hold up the dashboard. A request that waits for another station gives up its place meanwhile.

None of this keeps a flood from using a station's CPU or its network.

## Why uvicorn's own limits do not do

`web/connection.py` extends uvicorn's protocol class, which is not public. So the station was tried on the plain server, with `limit_concurrency`, `backlog`,
`h11_max_incomplete_event_size` and its own TLS. Ten of the 67 tests of connections and guards then failed.

| what uvicorn 0.59 lacks | what followed |
|---|---|
| A time limit on a request | A connection that sends nothing, half a head or half a body stays for ever. `limit_concurrency` then answers 503 to everybody else |
| A time limit on an unread answer, and a bound on their sum | Stalled readers keep their answers, and a stream that nobody reads is never dropped |
| A bound on accepted connections | Clients can take the files that the store needs |
| Reading a certificate again | A renewal needs a restart |

Its own limits on a head's size and on idle connections were already in use. The change is [a patch](patches/plain-uvicorn.patch).
