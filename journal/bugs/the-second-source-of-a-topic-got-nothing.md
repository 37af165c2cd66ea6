# The second source of a topic got nothing

**Found by** a model testing the feed.

**How it showed.** Strain and tilt came on one topic, and each had a source with its own `only`. The first source's `only` passed over every tilt, and an overload raised no alarm.

**Cause.** A piece had one source, the first of the longest patterns.

**Fix.** All sources with the longest pattern read it, and so does a wider one whose `only` wants other records. Refusing such a site was no choice, as saved revisions may have one. [The design](../whose-record-it-is.md) has the rule.

**Test.** `test_two_sources_of_one_topic_each_get_their_records`, and the three that follow it.
