# Connections, ports and child processes

These choices were made by argument and are held by tests. Only the figures given here were measured.

## Finding dead connections

A partition or a pause leaves a TCP connection open, and the kernel's retries back off, so a healed network can stay
unused for long. TCP keep-alives do not help with a paused process, whose kernel still answers them. So each side
sends an empty message once a second and drops the connection after three without a byte, and the dialler gives each
connect only 1.5 s.

- Silence is counted in the process's own heartbeats. Counted in seconds, a process that wakes from a pause would
  drop every peer before it had read their queued bytes.
- The TLS handshake gets 10 s, apart from the connect: 995 hosts that dialled one station together from one
  process needed 5.0 to 8.1 s in all. Name look-up is outside the 1.5 s too, or a slow name server would prevent
  every connection.
- In lockstep nothing is dropped for silence. A host may compute for seconds, and a lost message would change the
  result, so a lost connection ends the run instead.

The time from a healed partition to a new connection was not measured here. A leader that had been paused for 10 s
served again within 0.14 s of waking.

## Keys

One shared certificate would be simpler to hand out, but then any of 1,000 hosts could vote as a station. Each process
has its own, and its name in the certificate is the only identity that the transport uses. Certificates run from 1970
to 9999: expiry would turn a wrong clock, or a forgotten renewal, into an outage. The cost is that revoking one key
means replacing all.

A greeting carries a digest of the site and the shared settings. It does not cover the code. A host and a station
started on either side of a change to the query's encoding did connect, and the host then failed, so the version in
the greeting must rise with any change to a message.

## Ports

`cluster.json` promises an `argv` that starts a process again, so its port must stay free while it is dead, and many
clusters share a machine.

| option | fault |
|---|---|
| Ask the kernel for a free port, close it, pass the number | Another cluster, or any outgoing connection, can take it before the process listens, or while it is dead |
| Pass a listening socket to the child | `argv` alone cannot restart it, and connections to a dead process are accepted |
| **The launcher keeps the port bound, without listening** | On Linux, none for ports that the kernel chooses. Two launchers can still both bind 8400 by number, so each also binds that UDP port, as a lock |

## Leaving nothing behind

A launcher that is killed runs no clean-up. Each child therefore blocks a thread on a pipe that only the launcher holds
open, and exits when it closes. Linux's parent-death signal would do the same on one system only. A paused child cannot
read the pipe, but it has its own process group, and the kernel sends SIGHUP and SIGCONT to a stopped group that becomes
an orphan. `tests/launch/test_run.py` kills a launcher with one child paused.

## A fuzz test that tested little

The first test of damaged messages changed any field of a host's report. A huge slot number moves a station's clock to
the end of the site, after which it ignores every answer, so the test could pass without reaching the decoders. It now
puts each damaged answer in a fresh round. Of 300, in one run, 85 were refused as damaged and 28 because their counts
did not add up, and no station died. The [huge slot](bugs/huge-slot-ended-the-rounds.md) has since been mended, and the
test does both.
