# Chance in the tests, and their time

**The problem.** Two whole runs of the tests each failed on one test that passes almost always. The last took 1,232 s on 32 cores,
against a limit of 1,200.

## How the races were sought

Repeating the tests finds little, as each failure is rare. All of these ran on a machine with two to four times as much work as cores.

| search | extent | found |
|---|---|---|
| Reading where one of a station's threads reads another's state, after [the failure of one](bugs/pending-rounds-read-twice.md) | The station, the queue, the web's services | [The clock's gateways](bugs/status-read-the-clocks-gateways.md) |
| Asking every GET route but the stream from inside real stations, amid the tests' faults | 114,600 requests in 77 tests | No 500 |
| Random stalls of up to 0.3 s in every loop, pool and connection | 544 tests of real processes and sockets, once | One test killed a station before its command had an answer |
| The same, with up to 0.25 s | 1,586 tests of the web and the alarms, once | Nothing |
| Comparing a worker's state before and after each test | About 8,000 tests | The log's level and the collector's thresholds leaked into later tests |
| Hypothesis, with fresh examples | 3,700 for each of its 10 tests | Nothing |

Stations switch threads every 50 µs, so a race between two adjacent lines does occur. `harness/interleaving.py` plays one at every line.

## What no longer depends on chance

- Hypothesis has a fixed seed and no deadline, and the workers hash strings alike in every run. Processes that tests start keep random
  hashes, so a result that depends on them still shows.
- A single read of a real station waits out a 503, which a station may give during an election. A 500 fails at once.
- No test is run again after a failure. That would have hidden the fault in the pending rounds.

## The time

By the dates of the tests' folders, most of the 24 workers began their last test after 830 to 870 s. The test of 24,000 sensors began
after 691 s and took 310. It now starts first.

382 tests of real clusters used 0.64 cores each on average, and a mesh's test uses one. So each core now has a worker, in place of three
for four cores. These two changes should bring pytest from 1,069 s to about 800, which is an estimate.

Running the mesh's tests at a low priority beside the others was rejected, as they could starve past their time limit on a small machine.
