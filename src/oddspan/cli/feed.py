"""`oddspan feed`."""

from pathlib import Path
from typing import Annotated

import typer

from oddspan.cli.cluster import (
    CaFile,
    ClientCertificate,
    ClusterFile,
    DataOverride,
    KeysOverride,
    PasswordFile,
    SiteOverride,
    Temperatures,
)


def feed(
    cluster_file: ClusterFile,
    sources: Annotated[
        list[str] | None,
        typer.Argument(
            metavar="[SOURCE]...",
            help="Beside those that site.toml declares: a growing file, a folder of files, a glob, or"
            " mqtt://HOST/TOPIC; mqtts:// is with TLS.",
            show_default=False,
        ),
    ] = None,
    temperatures: Temperatures = None,
    since: Annotated[
        str | None, typer.Option("--from", metavar="TIME", help="Pass over the records before this time.")
    ] = None,
    password_file: PasswordFile = None,
    ca_file: CaFile = None,
    client_certificate: ClientCertificate = None,
    data: DataOverride = None,
    site: SiteOverride = None,
    keys: KeysOverride = None,
) -> None:
    """Give a cluster live readings from loggers' files or an MQTT broker. Each record is judged once."""
    from oddspan.errors import UserError
    from oddspan.feed.process import run_feed
    from oddspan.feed.sources import FeedOptions
    from oddspan.net.config import load_cluster
    from oddspan.site.load import load_settings

    cluster = load_cluster(cluster_file, site=site, keys=keys)
    if cluster.gateways != 1 and not cluster.feed:
        raise UserError(
            f"{cluster_file} needs gateways = 1, as one feed reads all of a site's sources; or beside a mesh,"
            " feed = true"
        )
    options = FeedOptions(
        tuple(sources or ()), tuple(temperatures or ()), since, password_file, ca_file, client_certificate
    )
    options.check(load_settings(Path(cluster.site)).sources)
    run_feed(cluster, data or cluster.folder(cluster.feed_name), options)
