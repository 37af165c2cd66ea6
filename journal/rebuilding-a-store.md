# Rebuilding a broken store

A broken file may be the log's last copy, and a station that cannot open it cannot ask its peers first.

| option | why it lost or won |
|---|---|
| Keep the file, and serve it read-only until the others have a copy | The others cannot vote without this station, and it cannot vote without writing. It also reaches only what SQLite can |
| Let `replace-station` read `damaged-N/` | It runs on another machine |
| A command that salvages a file | The operator must know of it, and meanwhile the runbook's own steps say that no log is left |
| **Copy the sound rows from the pages into a new file** | Each row has a digest, so nothing needs trust. The result is a store like any other, so the log's rules stay as they are |

If SQLite can still read the station's state, the new store keeps it, as nothing was forgotten. Otherwise the end of the log is searched for in every version of
its page, and the store says that it has lost data, like a backup.

A round that is not found is a damaged record, which is mended or given up as usual. A missing note is worse. Notes are looked up by id, so it would pass for one
that was never saved: its id could be saved twice, and late verdicts would be counted wrongly. So its id is taken from the old index, and without that nothing is rebuilt. A rebuild also checks that neighbouring
records link, since a file that was overwritten can hold sound rows of another log.
