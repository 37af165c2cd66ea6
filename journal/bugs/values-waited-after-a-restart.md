# After a restart, values and trends waited 45 s for each year of fed rounds

**Found by** a model measuring a station with a long log.

**Cause.** The round with which each fed round or late verdict is served was kept only in memory. A station worked it out again from every such note before it gave any value.

**Fix.** It writes that table to `values.places` after every 32,768 verdicts, and reads only the later ones after a start. The file counts only for a log with the same last note and round.

| option | verdict |
|---|---|
| Decode only each verdict's head | Not built. Every note would still be read and checked, so the wait would still grow with the log |
| Append to a table in `values.sqlite` | Not built. A verdict that is ahead of the last round can still move, so rows change |
| **Write the whole table now and then** | Chosen. For a year's 1,051,200 rows it has 52 MB, and took 0.33 s to write and 0.07 s to read, once each |

**Cost.** That disk space, and one such write every eleven days. The first start of this release, and one on an empty folder, still read every note. So does an export from a stopped station's folder.

**Tests.** tests/web/test_kept_readings.py.
