# A record got the zero of its round, and not of its time

**Found by** a model testing the feed as its users would.

**How it showed.** An old gauge's last record came before the revision with its successor's zero, and its round's time after it. It was judged under the new zero, and paged `low_low`.

**Cause.** Revisions were assigned by rounds, and a record lies up to half a round from its own.

**Fix.** A record on the other side of a dated revision goes by its own time if its baseline differs, and gives a late verdict under that revision. A fast logger's further records at first did so as rivals, which [was wrong](a-new-zero-delayed-a-fast-loggers-overload.md). The trials' checker had asked for the round's zero. It now asks for that of the record's time.

**Cost.** The round itself lists the sensor as `unreached` if its own record is such a one.

**Test.** `test_a_record_across_a_revision_from_its_round_has_the_zero_of_its_own_time`.
