"""Commands that work on a feed's folder, whether or not the feed runs."""

import time
from contextlib import closing
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec import structs

from oddspan.cli.client import Token
from oddspan.cli.operate import To
from oddspan.cli.text import printable
from oddspan.errors import UserError

if TYPE_CHECKING:
    from oddspan.site.history import SiteRevision

Folder = Annotated[Path, typer.Argument(help="The feed's data folder, or that of `oddspan up`.")]
Yes = Annotated[bool, typer.Option("--yes", help="Do it without asking.")]


def recover_revisions(
    folder: Folder,
    to: To,
    discard: Annotated[
        bool, typer.Option("--discard", help="Give them up. Their rounds go by the log's revisions.")
    ] = False,
    keep_newer: Annotated[
        bool | None,
        typer.Option(help="Whether revisions that were saved since the restore stay in force after them."),
    ] = None,
    yes: Yes = False,
    token: Token = None,
) -> None:
    """After a restore, save the revisions that the log has lost again from a feed's copy, or give them up."""
    from oddspan.feed.recovery import Loss
    from oddspan.feed.spool import visit
    from oddspan.remote import Remote

    with closing(visit(folder)) as spool:
        station, loss = Remote(to, token), spool.recall("loss", Loss)
        if loss is None:
            return print("The feed knows of no lost revision. It learns of one once it reaches a leader.")
        if len(list(station.revisions())) - 1 != loss.base:
            raise UserError("the feed has not seen the log's latest revision; let it run, and try again")
        _list("The log has lost:", loss.lost)
        _list("It has these from after the restore:", loss.newer)
        if not discard and keep_newer is None and loss.to_save(True) != loss.to_save(False):
            if yes:
                raise UserError(
                    "say with --keep-newer or --no-keep-newer which is to be in force from now on"
                )
            question = "Is the last of the newer ones to be in force from now on, and not the last lost one?"
            keep_newer = typer.confirm(question, default=None)
        revisions = [] if discard else loss.to_save(bool(keep_newer))
        if not yes:
            giving_up = "Give the lost revisions up, and judge all readings since by the log's?"
            typer.confirm(giving_up if discard else "Save them again, with their own times?", abort=True)
        loss.settle(spool, revisions)
        for base, each in enumerate(revisions, loss.base):
            saved = station.revise(each.files, base, each.comment, each.operator or None, _time(each))
            print(f"Saved revision {each.number} again, as revision {saved.revision}.")
    print("The feed goes on, and judges the records that have waited.")


def held(
    folder: Folder,
    release: Annotated[
        list[str] | None,
        typer.Option(metavar="ID", help="Read these lines as if they had come now, and as no repeats."),
    ] = None,
    drop: Annotated[list[str] | None, typer.Option(metavar="ID", help="Delete these lines for good.")] = None,
    yes: Yes = False,
) -> None:
    """List what a feed holds back, by cause. Release the records that are true, or drop the others."""
    from oddspan.feed.held import by_cause, name_of
    from oddspan.feed.held_sensors import CAUSE, LATEST, HeldSensors
    from oddspan.feed.spool import visit

    with closing(visit(folder)) as spool:
        listed, chosen = {}, [*(release or ()), *(drop or ())]
        for name, each in by_cause(spool).items():
            sample = each.sample.decode("utf-8-sig", "replace").strip().partition("\n")[0].strip()
            about = f", about {each.subjects}" * bool(each.subjects)
            listed[name] = f"lines: {each.lines:,}{about}", each.cause, f"such as: {sample}"
        if (sensors := HeldSensors.of(spool)) and sensors.is_held:
            listed[name_of(CAUSE)] = f"sensors: {', '.join(sensors.names)}", CAUSE, ""
        if unknown := [name for name in chosen if name not in listed or chosen.count(name) > 1]:
            raise UserError(f"give each id once, as `oddspan held {folder}` lists it; not {unknown[0]}")
        for name in chosen or listed:
            print(name, "\n          ".join(map(printable, filter(None, listed[name]))), sep="  ")
        if not chosen:
            return print("Give an id to --release or --drop." if listed else "The feed holds nothing.")
        if drop and not yes:
            typer.confirm(f"Drop {', '.join(drop)} for good?", abort=True)
        with spool.transaction():
            spool.db.execute("BEGIN IMMEDIATE")  # The feed gives a line a new key whenever it reads it again.
            lines, now_us = by_cause(spool), round(time.time() * 10**6)
            for name in chosen:
                is_dropped = name in (drop or ())
                if sensors and name == name_of(CAUSE):
                    ended = {"stop": spool.state.newest + 1} if is_dropped else {"revision": LATEST}
                    structs.replace(sensors, **ended).save(spool)
                elif name in lines:
                    lines[name].drop(spool) if is_dropped else lines[name].release(spool, now_us)
    print("Done. A released line that is still unfit is held again.")


def _time(revision: "SiteRevision") -> datetime | None:
    return None if revision.saved_ms is None else datetime.fromtimestamp(revision.saved_ms / 1000, UTC)


def _list(title: str, revisions: list["SiteRevision"]) -> None:
    lines = [title] * bool(revisions)
    for each in revisions:
        when = f" of {saved:%F %T} UTC" if (saved := _time(each)) else ""
        lines.append(f"  revision {each.number}{when}" + f" ({each.comment})" * bool(each.comment))
        lines += (f"    {change}" for change in each.changes)
    for line in lines:
        print(printable(line))
