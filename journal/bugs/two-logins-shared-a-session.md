# Two logins at one broker evicted each other

**Found by** a model that checked the code against its libraries' manuals.

**How it showed.** No round had both loggers' records.

**Cause.** A session was named by its topic alone.

**Fix.** Where two would share a name, the second has its own. All others keep theirs, so an upgrade abandons no queue.

**Cost.** None is known.

**Test.** `test_two_users_of_one_topic_have_a_session_each`.

**Attempts that failed.** None.
