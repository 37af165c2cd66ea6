"""`oddspan host`."""

import gc
from typing import Annotated

import typer

from oddspan.cli.cluster import ClusterFile, DataOverride, KeysOverride, ListenOverride, SiteOverride


def host(
    cluster_file: ClusterFile,
    index: Annotated[int, typer.Option(min=0, help="Which of the cluster file's hosts this is, from 0.")],
    data: DataOverride = None,
    site: SiteOverride = None,
    keys: KeysOverride = None,
    listen: ListenOverride = None,
) -> None:
    """Run one host of a cluster: it simulates its share of the mesh."""
    from oddspan.errors import UserError
    from oddspan.net.config import Address, host_name, load_cluster
    from oddspan.runtime.files import exclusive
    from oddspan.runtime.process import run_process
    from oddspan.sim.host.announcing import announced
    from oddspan.sim.host.host import LockstepHost
    from oddspan.sim.host.paced import NewLogError, PacedHost
    from oddspan.sim.local import rare_collections
    from oddspan.site.load import load_site

    config = load_cluster(cluster_file, site=site, keys=keys)
    if config.gateways:
        raise UserError(f"{cluster_file} has real gateways, and no hosts")
    if index >= (hosts := len(config.host_addresses)):
        raise UserError(f"{cluster_file} has hosts 0 to {hosts - 1}, so no host {index}")
    address = Address.parse(listen) if listen else None
    folder = data or config.folder(host_name(index))

    async def in_lockstep() -> None:
        played = load_site(config.site, lenient=True)
        with rare_collections(played.sensors // hosts):
            await LockstepHost(config, played, index, folder).serve(address)
            gc.freeze()  # The process is about to end, and need not look for garbage.

    def prepare(log: str) -> tuple[PacedHost, int]:
        played = load_site(config.site, lenient=True)
        with rare_collections(sensors := played.sensors // hosts):
            return PacedHost(config, played, index, folder, log), sensors

    async def paced(log: str) -> None:
        host, sensors = await announced(config, index, lambda: prepare(log))
        with rare_collections(sensors):
            await host.serve(address)

    async def for_each_log() -> None:
        log = ""
        while True:
            try:
                return await paced(log)
            except NewLogError as error:
                log = error.log

    with exclusive(folder):
        run_process(host_name(index), in_lockstep if config.lockstep else for_each_log)
