# After a restore, peers stayed ahead of the log, and a lost zero was judged

## Found by

Models testing verdicts, the clients and the operator's tools.

## How it showed

After recovery from a backup that lacked a revision, every round was refused while the status looked healthy. When
another revision took the lost one's number, a round was saved as `complete` under the lost zero.

## Cause

A revision was known by its number alone. A peer beyond the log counted as sound for ever, its Answers waited for any
revision of that number, and nothing could shorten a peer's history. A sensor's stamp is a number too, and letters cross
between hosts.

## Fix and cost

Each Answer carries the digest of its revision. A leader with a pair tells a peer that has been ahead for 2 s to forget
the rest. A host tracks every revision that may have written to its nodes, tells its neighbours, and installs afresh if
the log lacks one. Until then better informed hosts do not hear it, nor one that reads by other `[readings]`. A restore
costs a running host a reboot of its nodes.

## Test

`tests/protocol/test_revisions.py`, and `tests/soak/test_upsets.py`, in which the fault simulation restores the stations and
cuts a host off.

## Attempts that failed

A tag of the revision in every stamp was weighed and dropped: it would add about 4 bytes to each revised sensor's frame
in every round.
