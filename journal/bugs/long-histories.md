# A log did not survive its own revisions

## Found by

Models reading the code, and testing verdicts, the alarms and the operator's tools.

## How it showed

After about 230 revisions of the bridge none could be saved. After 250 resurveys a host could not start, and after 1,000
a retired sensor overflowed the stack. Stamps cost five times what was documented once sensors held different versions.

## Cause

Every process kept every revision's tables, and a host every layout. The capped reader was sent the whole history. Each
revision called on the one before. A stamp was a revision's number, so a mesh had as many stamps as revisions.

## Fix and cost

What a revision or survey changed is worked out once and kept, and its tables are read again on demand. The capped
reader gets only the new files. A stamp counts the sensor's own changes. Hosts commission afresh once at the upgrade. A
start still takes time for each revision that changed a table.

## Test

`tests/site/test_long_history.py` and `tests/mesh/test_many_revisions.py`. On 40 random histories, ports, letters, hosts
and numbers came out as before.

At 42ed63f, `up` played the built-in bridge through 1,100 revisions, of which 300 moved a sensor. Each of the 16 rounds that
were sampled was `complete`. No station passed 203 MB, nor the host 394 MB. After a stop, rounds were complete again in 43 s, and
`revise` saved one more in 8 s. The revisions came from `revisions/`, all of which `up` checks at every start: that took
13 minutes, so the folder was moved away for the restart. The machine was busy.

## Attempts that failed

None.
