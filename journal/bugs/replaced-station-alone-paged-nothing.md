# A replaced station that started alone paged no damage

**Found by** a model testing the operator's tools.

**How it showed.** A station was replaced, and the other two went down before it started. It sent `not_saving`, but a hanger that failed then paged nobody. On a backup, it paged.

**Cause.** A lone station judges only if it has some part of the log, which tells it the site. `replace-station` copied nothing if two survivors were sound.

**Fix.** The command always copies the log.

**Cost.** The wait for that copy moves from the station's first start to the command.

**What stayed open.** A station that starts alone on an empty folder has no log at all. It sends `not_saving`, and judges nothing until it meets another.
Gateways tell only a log's id, not its identity, and a station that took a log from them could take the wrong one.

**Attempts that failed.** Letting the election give such a station the duty makes the marked test pass, but a real station with a real gateway still paged nothing. Its desk heeds no gateway of a log that it does not hold, and judges nothing without the log's revision 0.
Taking both from the gateways would put verdicts of an unchecked log in its queue. That was not built.

**Tests.** `test_a_replaced_station_judges_rounds_though_the_others_go_down_before_its_start`.
It has [since been fixed](../paging-ahead.md).
