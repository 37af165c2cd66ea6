"""A site with more gateways, relays or power than its files give it, and the files that would say so."""

from dataclasses import replace
from itertools import count
from pathlib import Path

import numpy as np

from oddspan.mesh.planner.graph import Floats, Ints
from oddspan.settings import limits
from oddspan.settings.relays import RELAY
from oddspan.settings.schema import MAINS_MAH
from oddspan.site.links import Links
from oddspan.site.model import Site
from oddspan.site.rewriting import places_of, spelt, table_of, write_over, write_sensors
from oddspan.site.tables import AlteredSite, TableSite


def links_of(site: Site, node: int) -> tuple[Ints, Floats]:
    """Its peers, and the losses to them."""
    a, b, loss = site.links([node])
    return a + b - node, loss


def with_power(site: TableSite, sensors: list[int]) -> TableSite:
    roster = replace(site.listed, own_mah=site.listed.own_mah | dict.fromkeys(sensors, MAINS_MAH))
    return AlteredSite(site, roster, site.links(np.arange(len(site.names))))


def with_twin(site: TableSite, sensor: int, is_gateway: bool) -> TableSite:
    """With a radio beside the sensor. It is taken to hear that sensor, and all whom that hears."""
    peers, loss = links_of(site, sensor)
    place = site.positions([sensor])[0]
    return with_radio(site, place, np.append(peers, sensor), np.append(loss, loss.min()), is_gateway)


def with_radio(site: TableSite, place: Floats, peers: Ints, loss: Floats, is_gateway: bool) -> TableSite:
    """With a last gateway, or a relay as the last sensor."""
    roster, taken = site.listed, {name.casefold() for name in (*site.names, *site.scripted_names)}
    names = (f"{'G' if is_gateway else 'R'}{number}" for number in count(1 + site.gateways * is_gateway))
    name, node = next(each for each in names if each.casefold() not in taken), len(site.names)
    a, b, losses = site.links(np.arange(node))
    if not is_gateway:
        node = site.sensors
        a, b, peers = (each + (each >= node) for each in (a, b, peers))
        roster = replace(
            roster,
            channel_of=np.append(roster.channel_of, RELAY).astype(np.int32),
            zero=np.append(roster.zero, 0),
            per_kelvin=np.append(roster.per_kelvin, 0),
        )
    roster = replace(
        roster,
        names=[*roster.names[:node], name, *roster.names[node:]],
        positions=np.insert(roster.positions, node, place, axis=0),
    )
    a, b = np.append(a, np.minimum(peers, node)), np.append(b, np.maximum(peers, node))
    order = np.lexsort((b, a))
    return AlteredSite(site, roster, Links(a[order], b[order], np.append(losses, loss)[order]))


def added(site: Site, before: Site) -> tuple[Ints, Ints, list[int]]:
    """The new gateways and the new relays, and those that have been given power."""
    gateways = site.sensors + np.arange(before.gateways, site.gateways)
    powered = [sensor for sensor, mah in site.own_mah.items() if mah != before.own_mah.get(sensor)]
    return gateways, np.arange(before.sensors, site.sensors), powered


def write_changed(site: Site, before: Site, folder: Path) -> list[str]:
    """The tables that differ, each in whole. Returns their names."""
    folder.mkdir(parents=True)
    gateways, relays, powered = added(site, before)
    if len(relays) or powered:
        write_sensors(site, folder / site.paths["sensors.csv"].name, {})
    if len(gateways):
        nodes, table = (
            np.arange(site.sensors, len(site.names)),
            table_of(site, "gateways.csv", "gateway", *"xyz"),
        )
        columns = {"gateway": site.names[site.sensors :], **places_of(site, nodes)}
        write_over(site, table, columns, folder / site.paths["gateways.csv"].name)
    if len(new := np.append(gateways, relays)) and "links.csv" in site.paths:
        table, links = table_of(site, "links.csv", "a", "b", "loss"), site.links(new)
        a, b, loss = list[str](), list[str](), list[float]()
        for rows in table.batches(limits.MAX_LINKS):
            a, b, loss = a + rows.text("a"), b + rows.text("b"), loss + rows.shares("loss").tolist()
        a, b = (old + [site.names[each] for each in ends] for old, ends in ((a, links.a), (b, links.b)))
        columns = {"a": a, "b": b, "loss": spelt(np.append(loss, links.loss))}
        write_over(
            site, table_of(site, "links.csv", *columns), columns, folder / site.paths["links.csv"].name
        )
    return sorted(path.name for path in folder.iterdir())
