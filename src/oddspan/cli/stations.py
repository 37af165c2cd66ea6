"""The commands that let a cluster go on when stations are gone."""

from typing import Annotated

import typer

from oddspan.cli.client import Token
from oddspan.cli.cluster import ClusterFile, DataOverride
from oddspan.cli.operate import Station
from oddspan.cli.text import printable
from oddspan.errors import UserError

Yes = Annotated[bool, typer.Option("--yes", help="Go on without asking.")]


def go_on_without(
    url: Station,
    name: Annotated[str, typer.Argument(help="The station that is gone.", show_default=False)],
    yes: Yes = False,
    token: Token = None,
) -> None:
    """Let two stations go on that are waiting for the third, as after a power cut that it did not survive."""
    from oddspan.remote import Remote

    station = Remote(url, token)
    status = station.any_status()
    if status.saving:
        return print(
            printable(f"{' and '.join(status.pair)} are saving rounds already. Nothing was changed.")
        )
    if name not in status.stations:
        raise UserError(f"{status.name} knows of no station {name!r}, only of {list(status.stations)}")
    others = " and ".join(each for each in status.stations if each != name)
    print(printable(f"{status.name} says: {status.reason}"))
    print(printable(f"You vouch that the folders of {others} are as those stations left them."))
    print("If one was put back to an old copy, saved rounds may be lost, and their numbers used again.")
    print(printable(f"You also vouch that {name} is not running. It rejoins by itself when it is back."))
    if not yes:
        typer.confirm(printable(f"Go on without {name}?"), abort=True)
    status = station.go_on_without(name)
    rounds = 0 if status.last_saved is None else status.last_saved + 1
    print(printable(f"{others} go on from {rounds:,} saved rounds, and need only each other."))


def promote(
    name: Annotated[str, typer.Argument(help="The copy's name.", show_default=False)],
    cluster_file: ClusterFile,
    data: DataOverride = None,
    yes: Yes = False,
) -> None:
    """Make a stopped copy, or a backup, the log of the stations that the cluster file now lists."""
    from oddspan.log import tools
    from oddspan.net.config import load_cluster
    from oddspan.runtime.files import exclusive

    cluster = load_cluster(cluster_file)
    folder = data or cluster.folder(cluster.station(name).name)
    if name not in cluster.station_names:
        raise UserError(f"{cluster_file} lists {name} as a copy: list it and one or two more as the stations")

    def confirm(rounds: int, former: tuple[str, ...]) -> None:
        print(f"{folder} holds {rounds:,} rounds of the stations {', '.join(former)}.")
        print("You vouch that those have stopped for good. Their disks are never heard again.")
        print("Whatever they saved beyond this copy is lost, and its numbers are used again.")
        if not yes:
            typer.confirm(f"Go on with the stations {', '.join(cluster.station_names)}?", abort=True)

    with exclusive(folder):
        tools.promote(folder, name, cluster.station_names, confirm)
    print(f"{folder} is ready. Start {name}, and the other stations with empty folders.")
