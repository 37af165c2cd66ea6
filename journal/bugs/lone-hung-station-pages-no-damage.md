# A lone station whose disk hangs pages no damage

**Found by** a model testing under load.

**How it shows.** A follower's syncs hang, and the other two stations die. It sends `not_saving`, but does not page a sensor that then fails.

**Cause.** Only `ReplicaNode.step` takes up the duty and queues verdicts, and it is waiting for the sync.

**Attempt.** A trial ran `Store.write` on a second thread, treated 15 s without an answer as a failed write, and meanwhile read through other connections. The station then stood in as on a full disk, and paged the damage. The trial was not kept, because its code has these flaws:

- A retry holds more drafts than the write under way, so that write's end would mark them as stored. They need a second write.
- A store that was opened only for reading would wait for itself in `close`.
- It does not help if reads hang or fail too.

**The idea then.** The same with the first two mended. It changes every write of the log, so it needs all the fault tests.

**Fixed** as [paging ahead](../paging-ahead.md) says.
