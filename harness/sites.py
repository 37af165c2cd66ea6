"""Small sites for tests, written to a folder and loaded as a user's would be.

Nodes are numbered as in the product: sensors from 0, then gateways. Sensors are named S0, S1, … and gateways
G0, G1, …. Unless a channel says otherwise its resolution is 1, so values are steps.
"""

import csv
import json
from pathlib import Path

import numpy as np
from scipy.spatial import KDTree

from oddspan.site.load import Site, load_site

CHANNELS = {"strain": {"k": 3, "threshold": 40, "top": 5}}
SHAPES = ("strip", "disc", "chain", "star")


def write_site(
    folder,
    readings,
    links,
    *,
    gateways=1,
    loss=0.0,
    channels=None,
    channel_of=None,
    events=(),
    positions=None,
    round_seconds=30,
    burst_slots=None,
    capacity_mah=None,
) -> Site:
    """`readings` is rounds by sensors, NaN for none. A link is (a, b) or (a, b, loss).

    An event is (round, second, action[, a[, b[, value[, frequencies]]]]), with node numbers, names or None.
    """
    folder, readings = Path(folder), np.atleast_2d(np.asarray(readings, float))
    folder.mkdir(parents=True, exist_ok=True)
    channels, sensors = channels or CHANNELS, readings.shape[1]
    names = [f"S{sensor}" for sensor in range(sensors)] + [f"G{row}" for row in range(gateways)]
    channel_of = np.arange(sensors) % len(channels) if channel_of is None else channel_of
    positions = [(node, 0, 0) for node in range(len(names))] if positions is None else positions

    lines = ['name = "Test site"', f"round_seconds = {round_seconds}"]
    if burst_slots:
        lines += ["[radio]", f"burst_slots = {burst_slots}"]
    if capacity_mah:
        lines += ["[battery]", f"capacity_mah = {capacity_mah}"]
    for name, query in channels.items():
        lines.append(f"[channels.{json.dumps(name)}]")
        settings = {"resolution": 1, **query}.items()
        lines += [f"{key} = {json.dumps(value)}" for key, value in settings if value is not None]
    (folder / "site.toml").write_text("\n".join(lines) + "\n")

    def table(file, header, rows):
        with (folder / file).open("w", newline="") as out:
            csv.writer(out).writerows([header, *rows])

    def event_row(number, second, action, a=None, b=None, value=None, frequencies=()):
        ends = [node if node is None or isinstance(node, str) else names[node] for node in (a, b)]
        return number, second, action, *ends, value, " ".join(map(str, frequencies))

    roster = [(names[s], list(channels)[channel_of[s]], *positions[s]) for s in range(sensors)]
    table("sensors.csv", ["sensor", "channel", *"xyz"], roster)
    table(
        "gateways.csv", ["gateway", *"xyz"], [(names[g], *positions[g]) for g in range(sensors, len(names))]
    )
    table("links.csv", ["a", "b", "loss"], [(names[a], names[b], *(own or [loss])) for a, b, *own in links])
    table("readings.csv", ["round", *names[:sensors]], [(r, *row) for r, row in enumerate(readings.tolist())])
    table(
        "events.csv",
        ["round", "second", "action", "a", "b", "value", "frequencies"],
        [event_row(*e) for e in events],
    )
    if not events:
        (folder / "events.csv").unlink()
    return load_site(folder)


def random_mesh(shape, sensors, gateways=1, seed=0, degree=8):
    """Positions and links of a mesh in which every sensor has a path to a gateway.

    In a chain each node hears the `degree // 2` nodes on either side; `degree=2` leaves no second path.
    """
    rng, size = np.random.default_rng(seed), sensors + gateways
    positions, middles = np.zeros((size, 3)), (np.arange(gateways) + 0.5) / gateways
    if shape == "star":
        positions[sensors:, 0] = 100 * np.arange(gateways)
        positions[:sensors, 0] = 100 * (np.arange(sensors) % gateways)
        positions[:sensors, :2] += rng.uniform(-30, 30, (sensors, 2))
        return positions.round(2), [(sensor, sensors + sensor % gateways) for sensor in range(sensors)]
    if shape == "chain":
        positions[:, 0] = 10 * np.r_[np.arange(sensors), np.arange(gateways) * sensors // gateways - 0.5]
        order = np.argsort(positions[:, 0]).tolist()
        pairs = [pair for gap in range(1, degree // 2 + 1) for pair in zip(order, order[gap:], strict=False)]
    else:
        if shape == "strip":
            length = 40 * np.sqrt(sensors * gateways)
            positions[:, 0] = length * np.r_[np.sort(rng.random(sensors)), middles]
            positions[:sensors, 1] = rng.uniform(-0.5, 0.5, sensors) * sensors * 150 / length
        elif shape == "disc":
            radius = (
                7 * np.sqrt(sensors) * np.r_[np.sqrt(rng.random(sensors)), [0.5 * (gateways > 1)] * gateways]
            )
            angle = 2 * np.pi * np.r_[rng.random(sensors), middles]
            positions[:, 0], positions[:, 1] = radius * np.cos(angle), radius * np.sin(angle)
        else:
            raise ValueError(f"the shapes are {SHAPES}")
        nearest = KDTree(positions).query(positions, range(2, min(degree + 1, size) + 1))[1]
        pairs = [(node, int(peer)) for node, peers in enumerate(nearest) for peer in peers]
        pairs += _spanning_links(positions, sensors)
    return positions.round(2), sorted({(min(pair), max(pair)) for pair in pairs if min(pair) < sensors})


def _spanning_links(positions, sensors):
    """Prim's forest, grown from the gateways."""
    gap, via = KDTree(positions[sensors:]).query(positions[:sensors])
    via, waiting, pairs = via + sensors, np.ones(sensors, bool), []
    for _ in range(sensors):
        node = int(np.where(waiting, gap, np.inf).argmin())
        pairs.append((node, int(via[node])))
        waiting[node] = False
        to_node = np.linalg.norm(positions[:sensors] - positions[node], axis=1)
        via, gap = np.where(to_node < gap, node, via), np.minimum(to_node, gap)
    return pairs


def random_readings(sensors, rounds, seed=0):
    """Two drifting populations, and about one sensor in fifty far from both."""
    rng = np.random.default_rng([seed, 1])
    base = rng.choice([1000, 3000], sensors) + rng.normal(0, 60, sensors)
    odd = rng.choice(sensors, 1 + sensors // 50, replace=False)
    base[odd] = rng.uniform(-2000, 6000, len(odd))
    return np.rint(base + 2 * np.arange(rounds)[:, None] + rng.normal(0, 3, (rounds, sensors)))


def random_site(
    folder,
    shape="strip",
    sensors=100,
    *,
    gateways=1,
    rounds=5,
    seed=0,
    loss=0.05,
    degree=8,
    readings=None,
    **more,
) -> Site:
    """A seeded mesh with seeded readings. Other arguments go to `write_site`."""
    positions, links = random_mesh(shape, sensors, gateways, seed, degree)
    readings = random_readings(sensors, rounds, seed) if readings is None else readings
    return write_site(folder, readings, links, gateways=gateways, loss=loss, positions=positions, **more)


def site_with_hubs(folder, sensors, rounds, gateways=1):
    """Two radios hear each other within the product of their reaches. A few reach far."""
    rng, length = np.random.default_rng(0), sensors / 3
    places = np.c_[np.sort(rng.uniform(0, length, sensors)), rng.uniform(0, 30, (sensors, 2))]
    places = np.r_[places, [((row + 0.5) * length / gateways, 15, 15) for row in range(gateways)]]
    reach = np.append(2.5 * (1 + rng.pareto(4, sensors)).clip(max=4), [4] * gateways)
    a, b = KDTree(places).query_pairs(reach.max() ** 2, output_type="ndarray").T
    strain = np.linalg.norm(places[a] - places[b], axis=1) / (reach[a] * reach[b])
    links = zip(a.tolist(), b.tolist(), (0.02 + 0.8 * strain**8).round(3).tolist(), strict=True)
    links = [link for link in links if link[2] < 0.8]
    return write_site(
        folder, random_readings(sensors, rounds), links, gateways=gateways, positions=places.round(1)
    )


def edit_site(source, folder, *, toml=None, sensors=None, gateways=None, links=None):
    """Copy a site's files that a revision holds to `folder`, which may be `source`, and edit them there.

    `toml` maps old text to new. The others take and return a table's rows, each a dictionary of text.
    """
    source, folder = Path(source), Path(folder)
    folder.mkdir(parents=True, exist_ok=True)
    text = (source / "site.toml").read_text()
    for old, new in (toml or {}).items():
        assert old in text
        text = text.replace(old, new)
    (folder / "site.toml").write_text(text)
    for name, edit in {"sensors.csv": sensors, "gateways.csv": gateways, "links.csv": links}.items():
        if (source / name).exists():
            rows = (edit or list)(list(csv.DictReader((source / name).read_text().splitlines())))
            with (folder / name).open("w", newline="") as out:
                writer = csv.DictWriter(out, list({key: None for row in rows for key in row}))
                writer.writeheader()
                writer.writerows(rows)
    return folder


def with_cells(column, **cells):
    """An edit of sensors.csv: these sensors get these cells in that column."""
    return lambda rows: [row | {column: cells.get(row["sensor"], row.get(column, ""))} for row in rows]
