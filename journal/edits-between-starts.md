# A site that is edited between two starts

[Revisions](revisions.md) have since replaced the refusal of zeros, and the fresh start after new links.

## Zeros

A changed `zero` closed a sensor's alarm with no trace of why, as the site's fingerprint left zeros out.

| option | verdict |
|---|---|
| Add them to the fingerprint | Every stored log holds the old fingerprint, and its first digest depends on it. Nor could a digest name the sensor |
| Save them as a note | Replicated and backed up, but a large roster passes a note's 1 MiB |
| **A file beside each station's log, and their digest in the greeting** | Names the sensor. A station that lost its folder is still held to them by the others |

A station writes the file only once it serves. Had it written it at its start, an empty station that was started on a
wrong site would have refused the right one afterwards.

## Links

A host's checkpoint holds routes that were made for one survey. With `links.csv` replaced by that of another random
disc, these were the sensors covered in the rounds after the restart:

| sensors | flash | 1st | 6th | 30th |
|---|---|---|---|---|
| 60 | kept | 2 | 14 | 59 |
| 60 | made afresh | 60 | 60 | 60 |
| 1,000 | kept | 0 | 8 | 114 |
| 1,000 | made afresh | 1,000 | 1,000 | 1,000 |

So a checkpoint now says which survey and which firmware its flash is for. Discarding the whole checkpoint would have
been simpler, but hands out full batteries. The first test of this used a chain of 8, and passed on the old code too,
as so small a mesh heals by itself.

New links can also move sensors between hosts. Their meters are taken from the other hosts' checkpoints where those are
on the same machine. Sending them over the network was not built.
