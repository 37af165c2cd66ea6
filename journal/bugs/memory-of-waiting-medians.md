# A station seemed to grow for ever

A station grew by 3.0 and 3.3 KB a round over rounds 1,000 to 4,000, behind a feed of 6,000 sensors of which 4% were missing at random. It was no leak. Three things were filling up to their bounds.

| cause | KB a round | bound | change |
|---|---|---|---|
| Medians wait in memory to be filed. This backlog brought 36 rows a round | 1.2 | 400,000 rows, or 13 MB | None. Filing sooner rewrites each tile more often, which a large site cannot afford |
| The log's writer kept each page that it had written | 0.6 | 2 MB | A cache of 512 KB |
| The temporaries of each history segment left holes in the heap | About 1 | Level at 8 MB | Large blocks go back to the system |

With both changes, three runs grew by 2.0, 2.0 and 2.7 KB a round. The last went on to round 12,000, and gave back 8 MB after round 11,000, which is when the medians are due to be filed.

The first wrong guess was that the rows of missed readings had come back into memory. The second took that fall of 8 MB for the cycle collector. Collecting every 10 s changed nothing, and was taken out again.
`tracemalloc` does not see what Polars allocates.
