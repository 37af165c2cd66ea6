# Layout and names

At e8101b7 the product had 73,000 lines of Python, and after this work 68,600, against an aim of 46,000. Nearly all of that fall is grown trees. Once grown trees had gone, 104 class names were still used twice or more:
`Part`, `Roster`, `Span`, `State`, `Links` and `Event` four times each. Test modules imported each other's helpers, and `site/` imported in a circle.
A review of 0.3.0 had found 80 such names, so advice alone had not held. Each of the three is now checked by `lint` or by `tests/test_names.py`.

## Where the lines were not

The guess was that so large a growth had left much dead code. It had not.

| step | lines of `src`, by itself |
|---|---|
| Dead code, by vulture and then by mypy's types, which also find a method whose name another class uses | about -10: two methods |
| Letting `legacy/` import what it had copied | -267 |
| Ending the circles in `site/` and `feed/` | about +45 |
| Splitting `site/write.py`, `settings/schema.py` and `client.py` | +48 |
| Longer names outside the mesh, as more lines wrap | +138 |

Four rivals that only this journal needed took 285 lines from `benchmarks/`. What remains is features. Only dropping some would reach the aim.

## The frozen rules

`legacy/` was a whole copy of 0.3.0's alarms, so that no later edit could move an event that users have seen. Its notes, bookings, shelves, leaps
and range sets were still the same as today's. One option was to keep the copies under other names. We share them, since
`test_frozen_rules.py` replays archived logs: a bug planted in each of `leaps.py`, `works.py` and `stretches.py` failed it. Whoever must change
one of these copies it back first. Classes that do differ begin with `Legacy`.

## Circles

Moving `Links` and the steps of a value out of `site/model.py` ended the circle among modules. The contract is stricter, and counts a package as one.
It showed that `readings/` held both readers that know no site and three users of whole sites: events, the TOA5 importer and the feed's reader. Those moved out.

## Names

Where a class of the HTTP interface shared a name, the other one changed. The renames were made from the syntax tree and not from the text.
The OpenAPI description, the recorded wire, and every msgspec class's tag and fields were compared before and after, and were equal.
A private word that the manual never used, such as *picture* or *errand*, went from variables and comments too. One that the manual explains, such as
*letter* or *shift*, stayed: a new name for the class alone would have made two words for one thing.

## Libraries that were not taken

| proposal | why not |
|---|---|
| Drop dateutil, or SOCKS | Files and proxies that work with 0.3.0 would be refused |
| polars in place of the readings' spool | Not tried. It means rewriting the path of every reading |
| uvicorn's own limits in place of `web/acceptor.py` | Not tried. The acceptor keeps file descriptors free for the store |

## Packages of one job

At 86efb4f8 `site/` held the model, the readers of files and the tuning, and `net`, `log`, `api` and `alarms` imported their messages from the firmware.
61dc86a1 moved modules and changed no behaviour. A script did it, so that a patch in progress could be moved the same way.

| choice | why |
|---|---|
| `settings/` is a package of its own | The readers need the settings, and the site needs the readers. With the settings left in `site/`, the two packages import each other |
| The built-in bridge stays in `site/` | Opening a folder must be able to give it |
| `exports/` and `diagnostics/` stay | The web imports both, so they cannot lie with the command |
| `Mandate.wards`, the spool's `eras` and the index's `sheaves` keep their names | They are on the wire or on users' disks |

The script replaced words without regard to their sense. "Era" had two, so the station's view of its log became a "revision interval", and had to be renamed again.
