# The source stays at 94,000 lines, as nearly all of it is promised behaviour

## The problem

0.4.1 had about 81,000 lines of Python in `src`, and d575c760 had 93,916. The aim was under 78,000, and for `feed/` under its former 5,769.
No check, documented feature, frame or stored format was to change, and no line was to be packed. **Both aims are missed.** The work below removed 33 lines and added 43.

## What each package holds

These are the lines at b19f785b, with the 405 of Cython's files. *Code* leaves out 14,604 blank lines, 10,292 of comments and docstrings, and 7,304 of imports.

| package | lines | code | holds |
|---|---|---|---|
| `mesh` | 16,032 | 10,630 | The firmware of sensors and gateways, the planner, and 732 lines of rivals that `--protocol` offers |
| `feed` | 7,122 | 4,902 | Following files and brokers, reading their records, the spool, late verdicts, and going on after a restore |
| `log` | 6,515 | 4,151 | Replication, membership, the store and its repair |
| `station` | 5,647 | 3,741 | Clocks, conducting a round, deputies, and the process |
| `alarms`, `history`, `paging` | 10,354 | 6,916 | The rules, in any order of arrival; their index; the webhook and Alertmanager |
| `readings`, `downloads` | 5,587 | 3,797 | Users' files however they were saved, and going on with the next one |
| `sim`, `launch` | 5,949 | 4,131 | The medium, the meters, the hosts, `run` and `up` |
| `site`, `settings` | 5,386 | 3,587 | The model, its revisions, and the built-in bridge |
| `legacy` | 4,419 | 3,022 | The frozen alarm rules of 0.1.0 to 0.3.0 |
| `web`, `api` | 8,179 | 4,974 | Routes, guards and the shapes of the answers |
| `cli`, `report`, `exports`, the Python interface | 7,684 | 5,155 | Commands, the owner's report, tables and clients |
| `detect` | 3,181 | 2,102 | The arithmetic |
| `protocol`, `net`, `runtime` | 4,027 | 2,377 | Messages, transport and keys |
| `archive`, `medians`, `exceedances`, `advice`, `diagnostics`, `tuning` | 4,446 | 2,843 | One feature each |
| **all** | **94,528** | **62,328** | |

## Where the lines were not

| search | what it found |
|---|---|
| vulture | 61 names. They are callbacks, routes, public names, and fields of answers, templates and stored classes |
| Members that nothing reads, by mypy's types | Three methods and two attributes, which have gone |
| Parameters with one value, and fields that are never set | One parameter, which has gone. The others are public, or let a test give a clock or a seed |
| Code that mypy finds unreachable | 17 lines. None was deleted: in those that I read, it misses what a call or a suppressed exception does |
| Six like lines, like functions, and like expressions | No copied block outside `legacy/`, but about ten idioms of one to five lines |
| Unused names in the dashboard's scripts and styles | None |
| Code for unreleased formats | Eleven of the spool's fourteen versions, and a few branches for rounds of version 4 |
| Reading most of `feed/`, `downloads/`, `web/` and `cli/`, and parts of ten other packages | No mechanism without a promise behind it |

I had expected leftovers of replaced rules in the mesh, which has been rewritten most. So I measured what small workloads execute, once each:

| part | workload | statements executed |
|---|---|---|
| `mesh/`, without the rivals | Seven seeds of the soak and part of an eighth, some 350 rounds | 94.5% of 10,519 |
| `readings/`, `downloads/` | `tests/readings` and three other files, 1,664 cases | 97.1% of 3,877 |
| `alarms/`, `history/` | The first 245 cases of their tests, stopped for time | 91.2% of 5,073 |
| `legacy/` | The archived logs and the conversion's tests | 97.0% of 3,012 |

The functions that were never entered belong to features that those workloads leave out, such as medians, fetched histories and heirs. That a line runs does not prove that it is needed.
It does rule out thousands of dead ones.

## What went

| change | lines of `src`, by itself |
|---|---|
| The spool's migrations have a module, `feed/schema.py`, and run in one transaction | +12 |
| Each idiom is written once, and the unused members have gone | -19 |
| `calibrate` and `tune` have a module each, and progress has one | +37 |
| Two switches say when to turn them on, and two unread attributes have gone | +6 |

One migration for each release saved 26 lines, and was taken back. 0.4.1 saved each of its steps by itself, so a kill could leave a spool between two releases, which then no longer opened.

Sharing a short idiom saves next to nothing, since each user needs an import.

## What stays, and what deleting it would cost

| deletion | lines | cost |
|---|---|---|
| `legacy/`, by requiring an upgrade through 0.4.1 | 4,419 | Stores and backups of four released commits would no longer give their events |
| [The feed's undeclared sources, and three smaller mechanisms](feed-size.md) | about 825 | Every `--feed` command line. `feed/` would still have over 6,200 lines |
| [uvicorn's own limits in place of our connections](http-guards.md) | at most 639 | Ten of 67 tests fail, and silent clients lock everybody out |
| The rivals `raw` and `packed` | 732 | Documented options, and the comparisons in the manual |
| [The simulator's arenas](simulator-locality.md) | 212 | They save at least 14% of its CPU time |
| Reading 0.4.0's periods of learning from their words | about 45 | `calibrate --from` on that release's runs |
| The rules for rounds of version 4 | about 10 | The archive that freezes the rules has such rounds |
| `Site.zero`, `Cargo.clear`, `PortServer.drain` and `Played.write`, which only tests and benchmarks call | about 17 | Each caller would repeat them |

All of those together leave about 87,600 lines. So 78,000 needs fewer features, and not tidier code. The first to give up is `legacy/`, in a release that says so.

## The benchmarks

The test suite only imported most of them, so I started 41 scripts at small sizes. Two had broken, and are mended. The detector's rivals that always count had not followed a new parameter,
and now have a test. `store_three_years` failed if a station caught up before any round was saved.
Six were still working when I stopped them: `radio_cost`, `outages`, `one_machine`, `replica_explore`, `web_history` and `membership`.
