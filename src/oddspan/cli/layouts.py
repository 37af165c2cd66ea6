"""What `check` predicts of a layout, and the command that says how to mend one."""

import csv
import math
import shlex
import sys
from itertools import count
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Final

import typer

from oddspan.cli.progress import steps
from oddspan.cli.text import listed
from oddspan.errors import UserError

if TYPE_CHECKING:
    from oddspan.advice.lives import Lives
    from oddspan.advice.remedies import Remedy
    from oddspan.advice.trial import MeshTrial
    from oddspan.site.model import Site

_NAMED: Final = 5
_KINDS: Final = {"gateways": "More gateways", "power": "Mains power", "relays": "More relays"}


def predict(site: "Site", lives_file: Path | None) -> None:
    from oddspan.advice.lives import together
    from oddspan.advice.trial import MOST_SHARE
    from oddspan.readings.writing import write_csv

    if not (trials := _tried(site)):
        if lives_file:
            raise UserError(f"{lives_file} is not written, as the site has no mesh")
        return
    lives = together(site, (each.lives for each in trials))
    _describe(site, trials, lives)
    share = sum(each.share * each.raw_bytes for each in trials) / sum(each.raw_bytes for each in trials)
    print(f"  radio bytes: {share:.1%} of raw collection")
    if share > MOST_SHARE:
        print(f"    Over {MOST_SHARE:.0%} is usual in a shallow or lossy mesh. Do not shun a gateway for it:")
        print(
            "    one more shortens raw collection's ways, which raises this share but spares the batteries."
        )
    gateways: dict[str, list[int]] = {}
    for place, trial in enumerate(trials):
        for warning in trial.warnings():
            gateways.setdefault(warning, []).append(place)
    for warning, places in gateways.items():
        at = f"at {listed(places, [each.mesh.names[-1] for each in trials])}, " * (site.gateways > 1)
        print(f"Note: {at}{warning}")
    if lives_file:
        years = (lives.each_years(*trouble).clip(max=100).round(2).tolist() for trouble in ((), (1,)))
        rows = sorted(zip(*years, lives.sensors.tolist(), strict=True))
        write_csv(lives_file, ["sensor", "years", "calm_years"], ((site.names[n], *own) for *own, n in rows))


def _tried(site: "Site") -> list["MeshTrial"]:
    from oddspan.advice.trial import trials_of
    from oddspan.site.reach import wired_gateways

    if wired := wired_gateways(site):
        named = listed([site.sensors + row for row in wired], site.names)
        print(f"No trial is played for {named}: direct links that lose nothing are wires.")
    with steps("Planning a trial") as show:
        return trials_of(site, show)


def _describe(site: "Site", trials: list["MeshTrial"], lives: "Lives") -> None:
    from oddspan.advice.lives import ERROR, TROUBLE

    readings = "the first readings" if site.rounds else "made-up readings that seldom pass a threshold"
    print(f"Predicted from the surveyed links and {readings}, without events:")
    if site.gateways > 1:
        print(f"  meshes tried, each alone, the most loaded first: {len(trials):,} of {site.gateways:,}")
    where = f", among {trials[0].mesh.names[-1]}'s {trials[0].mesh.sensors:,} sensors" * (site.gateways > 1)
    print(f"  worst battery: about {_life(lives)}{where}")
    more = f"{TROUBLE - 1:.0%}"
    print(f"    Weather, faults and a wrong survey are assumed to add {more} to the radio's charge.")
    print(f"    Without them, about {_life(lives, 1)}. Either figure may be off by {ERROR:.0%}.")
    print(f"  worst-off sensors: {listed(lives.worst()[:_NAMED], site.names)}", flush=True)


def _life(lives: "Lives", *trouble: float) -> str:
    from oddspan.protocol.life import life_words

    return life_words(float(lives.charges_uc(*trouble).max()), lives.site)


def _rounded_up(mah: float) -> int:
    return math.ceil(mah / 100) * 100


def advise(
    folder: Annotated[Path, typer.Argument(metavar="SITE", help="The site's folder.", show_default=False)],
    years: Annotated[float, typer.Option(min=0.01, max=100, help="How long every battery should last.")] = 3,
    out: Annotated[
        Path | None,
        typer.Option(metavar="DIR", help="A new folder for the picture and the tables. Default: advice."),
    ] = None,
) -> None:
    """Say where a gateway, a relay or mains power would lengthen the batteries' life most."""
    from oddspan.advice.gaps import bridge
    from oddspan.advice.lives import ERROR
    from oddspan.advice.picture import picture
    from oddspan.advice.remedies import Adviser
    from oddspan.readings.roster import some
    from oddspan.site.load import load_site
    from oddspan.site.reach import require_linked_gateways
    from oddspan.site.tables import TableSite

    free = (Path("advice" + f"-{number}" * (number > 1)) for number in count(1))
    out = out or next(each for each in free if not each.exists())
    if out.exists() and (not out.is_dir() or any(out.iterdir())):
        raise UserError(f"{out} exists already; name a new or empty folder")
    if math.isnan(years):
        raise UserError("--years must be a number")
    with steps("Reading the site"):
        site = load_site(folder, need_readings=False)
        if not isinstance(site, TableSite):
            raise UserError(
                f"{folder} has no tables to change; `oddspan new` writes them without --generated"
            )
        site.check()
    require_linked_gateways(site)
    joined, gaps = bridge(site)
    for gap in gaps:
        print(f"Gap of {gap.metres:,.0f} m between {gap.near} and {gap.far}.", end=" ")
        print(f"Sensors beyond it: {gap.sensors:,}. The prediction assumes {', '.join(gap.radios)} there.")
    if joined.stranded.any():
        print(f"Still without a path, until you ask again: {some(joined.names, joined.stranded)}")
    if not (trials := _tried(joined)):
        raise UserError(f"{folder} has no mesh to advise on")
    out.mkdir(parents=True, exist_ok=True)
    with steps("Trying remedies") as show:
        adviser = Adviser(joined, trials, show)
        start, now = adviser.judged(joined), adviser.judged(site)
        _describe(joined, trials, start.lives)
        cut_off = f"{site.stranded.sum():,} without a path"
        layouts = {f"As it is: {cut_off if gaps else _life(now.lives)}": now}
        if gaps:
            layouts[_propose(site, start, "Bridge the gaps", out / "gaps")] = start
        remedies = adviser.remedies(site, start, aim := years * (1 + ERROR))
    for kind, remedy in sorted(remedies.items(), key=lambda each: -each[1].lives.years if each[1] else 0):
        title = _KINDS.get(kind, "Gateways and mains power") + ", and no gap left" * bool(gaps)
        if remedy:
            layouts[_propose(site, remedy, title, out / kind, f"from {_life(start.lives)} to ")] = remedy
        else:
            print(f"\n{title}: no gain.")
    best, goal = max(each.lives.years for each in (start, *remedies.values()) if each), f"{years:g} years"
    print(f"\nTo be sure of {goal}, choose a layout that is predicted to last {aim:.1f}.", end=" ")
    if start.lives.years >= aim:
        print(f"Yours is{', once the gaps are bridged' * bool(gaps)}.")
    else:
        print(
            "Take one of these, not several." if best >= aim else "None is yet: take the best, and ask again."
        )
        mah = site.battery.capacity_mah * aim / start.lives.years
        print(f"Larger batteries throughout would also do: capacity_mah = {_rounded_up(mah)}.")
    (out / "layout.svg").write_text(picture(site, layouts, years), encoding="utf-8")
    print(f"Picture: {out / 'layout.svg'}")


def _propose(site: "Site", proposal: "Remedy", title: str, folder: Path, before: str = "") -> str:
    """Print it and write its tables. Returns its heading."""
    import numpy as np

    from oddspan.advice.changes import added, write_changed
    from oddspan.site.rewriting import spelt

    new, lives = proposal
    (gateways, relays, powered), rows = added(new, site), csv.writer(sys.stdout, lineterminator="\n")
    print(f"\n{(title := f'{title}: {before}{_life(lives)}')}")
    for nodes, table, channel in (gateways, "gateways.csv", []), (relays, "sensors.csv", ["relay"]):
        if len(nodes):
            print(f"  Add to {table}:")
        for node in nodes.tolist():
            print(end="    ")
            rows.writerow([new.names[node], *channel, *spelt(new.positions([node])[0])])
    if powered:
        print(f"  In sensors.csv, set battery_mah to mains for {listed(powered, new.names, len(powered))}.")
        charges_uc = lives.charges_uc()
        needs_mah = charges_uc * new.capacities_mah(lives.sensors) / charges_uc.max()
        mah = _rounded_up(needs_mah[np.isin(lives.sensors, powered)].max())
        print(f"  Where no cable reaches, a battery_mah of {mah} lasts as long as the other batteries.")
    names = write_changed(new, site, folder)
    if "links.csv" in site.paths and len(gateways) + len(relays):
        links = len(new.links(np.append(gateways, relays)).a)
        print(f"  Add {links:,} rows to links.csv. They are assumed, so survey them before you rely on them.")
    paths = (*(folder / name for name in names), site.folder)
    print(f"  To take it: cp {shlex.join(map(str, paths))}", flush=True)
    return title
