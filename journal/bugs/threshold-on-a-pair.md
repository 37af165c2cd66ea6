# A threshold on two sensors was not refused

**Found by.** A model testing the commands as a user.

**How it showed.** One fault raised an alarm on both, though the manual says that a threshold on k + 1 sensors is refused. `tune` added such
a threshold itself.

**Cause.** The rule exempted k = 1, for which there is no smaller k to advise.

**Fix.** It holds for every k, and advises limits for a pair. `tune` suggests a pair no threshold.

**Cost.** A new log or revision cannot have such a channel. A log that has one goes on.

**Test.** `test_a_pair_of_sensors_is_refused_a_threshold_and_is_suggested_none`.

**Attempts that failed.** None.
