# A starting host's revisions outgrew a message, and killed every station

## Found by

A model reading the code, and then testing it.

## How it showed

Once the revisions added up to 64 MiB, each start of a host ended all stations with `a message is too long to send`.

## Cause

A station put all that a peer lacked into one reply.

## Fix and cost

A reply holds up to 1 MiB or 10 revisions, and the next waits for the peer's report. A starting host prepares only when
it has them all.

## Test

`test_no_message_grows_with_the_history`.

## Attempts that failed

None.
