"""`oddspan feed`."""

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
    sources: Annotated[
        list[str],
        typer.Argument(
            metavar="SOURCE...",
            help="A growing file, a folder of files, or mqtt://HOST/TOPIC; mqtts:// is with TLS.",
            show_default=False,
        ),
    ],
    cluster_file: ClusterFile,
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

    cluster = load_cluster(cluster_file, site=site, keys=keys)
    if cluster.gateways != 1:
        raise UserError(f"{cluster_file} needs gateways = 1, as one feed reads all of a site's sources")
    options = FeedOptions(
        tuple(sources), tuple(temperatures or ()), since, password_file, ca_file, client_certificate
    )
    options.check()
    run_feed(cluster, data or cluster.folder(cluster.peer_name(0)), options)
