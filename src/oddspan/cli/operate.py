"""Commands that change a running cluster's site."""

from pathlib import Path
from typing import Annotated

import typer

from oddspan.cli.client import Token
from oddspan.cli.text import printable

To = Annotated[str, typer.Option(metavar="URL", help="Any station of the cluster.")]
Comment = Annotated[str, typer.Option(metavar="TEXT", help="Why. It is saved for everyone to see.")]


def revise(
    site: Annotated[Path, typer.Argument(help="The edited site's folder.")],
    to: To,
    comment: Comment = "",
    yes: Annotated[bool, typer.Option("--yes", help="Save without asking.")] = False,
    token: Token = None,
) -> None:
    """Show how a site differs from the one that a cluster runs, and save it as the next revision."""
    from oddspan.remote import Remote
    from oddspan.site.load import load_site

    station, edited = Remote(to, token), load_site(site, live=True, lenient=True)
    files, notices = edited.files, edited.check()
    preview = station.preview(files)
    latest = f"revision {preview.base}" + (f" ({preview.comment})" if preview.comment else "")
    if not preview.changes:
        return _say(f"{site} does not differ from {latest}. Nothing was saved.")
    _say(f"{site} differs from {latest}:", *(f"  {change}" for change in preview.changes))
    _say(*(f"Note: {notice}" for notice in notices))
    if not yes:
        typer.confirm(f"Save this as revision {preview.base + 1}?", abort=True)
    saved = station.revise(files, preview.base, comment)
    _say(f"Saved revision {saved.revision}. It takes effect within a few rounds.")


def _say(*lines: str) -> None:
    for line in lines:
        print(printable(line))
