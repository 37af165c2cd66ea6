# Paging without the index

## The problem

One index judges every verdict in the log's order. Models that tested the system silenced pages through it in five ways:

| cause | silence |
|---|---|
| A record on which the rules raise an exception | For good, at every station |
| A store that cannot be opened | For as long as that lasts |
| The other side's backlog | Minutes |
| 40,000 late verdicts | Minutes |
| The old fallback itself, which judged up to 2,000 past rounds in one call under the pager's lock | About seven minutes |

The old fallback began after 15 s, and read the same records in the same order with the same rules. So whatever stopped the index stopped it too. Nothing paged that the index was stuck.

## The rule

Once the index is 4 s behind, for any cause, `paging/fallback.py` judges the verdicts that come after the last one whose alarms were told. After 15 s the station also pages `not_saving`, [unless the index is only working off a backlog](bugs/backlog-paged-not-saving-and-shelved-damage.md).

- **Where it begins.** Each sender notes how far the index was settled when it last had nothing to tell. After a start, the log's last findings and notes of progress stand in for that.
- **Live work first.** It goes in the log's order for half a second, which gives the ids that the index will give. Then it keeps only the newest six verdicts of each side's rounds and late verdicts, and those take turns.
- **No verdict stops it.** The panel is encoded before each verdict, and restored if the rules fail. A spare panel then tries that verdict.
- **No sender waits.** It has a task of its own, and a question to the index is given up when that falls behind.
- **Who does it.** The leader, a station that is alone, and any whose index has kept failing for 15 s, as the leader's route may be cut.

## Options

| option | outcome |
|---|---|
| The index passes over a record that fails | Not built. Its findings are saved for ever, so one station's passing fault would cost real events |
| Copy the index's panel, and skip the backlog | Not built. It would know shelves and works, but there is no panel when the index is stuck or missing, so both ways would be needed |
| A fresh panel after each failure | Not built. If every late verdict fails, the rounds between them never count up to `on_rounds` |
| Count the skipped rounds as missed | Tried. A rebuild of 2,500 rounds paged an acknowledged alarm again, twice |
| Keep the newest verdicts in the log's order | Tried. The mesh's overload waited for six of the flood's, and paged 12 s after its verdict |
| One page for stuck alarms and for stopped rounds | Not built. A stuck index can last until an upgrade, and would hide a real outage all that time |
| The fallback above | Kept |

With real processes on a busy machine, one run each:

| case | before | after |
|---|---|---|
| A live overload behind 36,579 late verdicts | No page in 30 s | 5 s |
| A mesh's overload behind a flood of 6,000 fed gauges | No page in 30 s | 1 s after its verdict |
| A lone station whose disk fails reads too | Never | 11 s after the overload |

## Costs

- A station that is over 4 s behind can page damage again that is shelved, under works, or listed only now and then. Each such page later gets a saved event.
- Brief damage amid a backlog waits for the index, unless that is stuck.
- If every index is stuck, each station pages.

`tests/alarms/test_fallback.py` plants an exception at a random record of either side, before or after the rules have changed their memory.
