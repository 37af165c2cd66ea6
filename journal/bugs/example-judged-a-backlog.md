# The example gateway judged a backlog as new

**Found by** a model testing the clients, after [the fix for pauses](example-judged-lines-after-a-pause.md).

**How it showed.** A gateway of 6,000 sensors was paused, or one that read a named pipe was restarted. A sensor gave a last line meanwhile. Five rounds
later that line was saved as a `certain` outlier.

**Cause.** One read was taken to empty the source, though it empties only the pipe. And nothing was thought older than the program's start.

**Fix and cost.** Only a look that finds nothing counts, and a line is dated by the earliest of the looks that fill a twentieth of a round. Lines that
come within that time of the start, or of a pause's end, are left out. The example looks 100 times a second. Lines carry no time, so one that a logger holds back for longer
while the pipe is empty still passes for new. A logger that never lets the pipe run empty looks like an endless backlog, and its rounds are `refused`. A model
testing the fix found that this happened in silence, so the example now says how many sensors it leaves out, and why.

**Test.** `test_a_line_that_came_during_a_pause_is_not_taken_for_a_newer_one`, behind a full pipe, and `test_nor_is_one_that_waited_for_the_gateway_to_start`. No attempt failed.

**Later.** A line can now bear its reading's time, which ends both faults for such lines: `test_the_example_dates_a_line_by_its_own_time`.
