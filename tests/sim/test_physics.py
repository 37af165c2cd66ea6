"""Random firmware on random meshes, held against a plain second medium and against the meter's table."""

import random
from collections import Counter, defaultdict
from dataclasses import replace
from functools import partial

import numpy as np
import polars as pl
import pytest

from harness.every_slot_medium import simulate
from harness.rigs import ROUND_SLOTS, Chatter, Gossip, rows_of, run, run_hosts, split
from harness.sites import random_site
from oddspan.sim.outputs import MeterTotals, RadioRow, start_part, write_outputs
from oddspan.sim.world import build_world
from oddspan.site.history import History
from oddspan.station.setup import settings_for

SENSORS, ROUNDS = 36, 20


def chattering(folder, seed, pause_slots=4, drift_ppm=200):
    """At 200 ppm clocks fall out of step, but none is a whole slot out before the run ends."""
    rng = random.Random(seed)
    events = [
        (rng.randrange(ROUNDS), rng.choice([0, rng.uniform(0, 2)]), action, rng.randrange(6) * 6)
        for action in ["sensor_off", "sensor_on"] * 12
    ]
    events += [(1, 0.5, "gateway_off", "G1"), (2, 0.1, "gateway_on", "G1"), (2, 1, "link_loss", 3, None, 0.6)]
    events += [(3, 1, "frequency_loss", node, None, 0.7, [node % 2]) for node in range(0, SENSORS, 5)]
    events += [(4, 1, "one_way_loss", node, node + 1, 0.9) for node in range(SENSORS)]
    site = random_site(
        folder,
        sensors=SENSORS,
        gateways=2,
        rounds=ROUNDS,
        seed=seed,
        loss=0.2,
        degree=4,
        events=events,
        round_seconds=ROUND_SLOTS // 100,
        burst_slots=5 * (seed % 2),
    )

    site.drift_ppm = drift_ppm

    def build(nodes=None):
        nodes = np.arange(SENSORS + 2) if nodes is None else nodes
        world = build_world(site, settings_for(site, "detector"), nodes, None, {}, seed=seed)
        return replace(
            world, boot=partial(Chatter, world.links.peers, pause_slots=pause_slots, sensors=SENSORS)
        )

    return site, build


@pytest.mark.parametrize("seed", range(4))
def test_the_medium_agrees_with_one_that_visits_every_node_in_every_slot(tmp_path, seed):
    _, build = chattering(tmp_path, seed)
    rows = rows_of(run(build()))
    assert rows == simulate(build())
    assert min(Counter(row[-1] for row in rows)[ack] for ack in ("sent", "got", "missed")) > 20


@pytest.mark.parametrize(
    ("seed", "hosts", "pause_slots"), [(0, 2, 4), (1, 4, 4), (2, 7, 4), (3, 4, 60), (4, 3, 900), (5, 9, 1500)]
)
def test_any_number_of_hosts_in_any_order_gives_the_same_trace_and_meters(tmp_path, seed, hosts, pause_slots):
    site, build = chattering(tmp_path, seed, pause_slots, drift_ppm=3000 if seed % 2 else 200)
    one, many = run(build()), run_hosts(*split(site, build, hosts), random.Random(seed))
    assert rows_of(many) == rows_of(one)
    assert (many.airtime, many.total_uc.tolist()) == (one.airtime, one.total_uc.tolist())


@pytest.mark.parametrize("seed", range(6))
def test_hosts_that_claim_to_be_quiet_miss_no_frame_that_another_host_sets_off(tmp_path, seed):
    site = random_site(tmp_path, "chain", 14, rounds=20, degree=2 + seed // 2 * 2, round_seconds=2, loss=0.1)
    rng = np.random.default_rng(seed)
    owner = rng.integers(5, size=15) if seed % 2 else np.arange(15) // 3

    def build(nodes):
        return build_world(site, settings_for(site, "detector"), nodes, Gossip, {}, seed=seed)

    worlds = [build(np.flatnonzero(owner == host)) for host in range(5)]
    around = [{n: int(owner[n]) for n in world.links.peers if n not in world.nodes} for world in worlds]
    rows = rows_of(run(build(np.arange(15))))
    assert rows_of(run_hosts(worlds, around, random.Random(seed))) == rows
    assert (
        sum(row[2] == "listen" and row[4] is not None and owner[row[1]] != owner[row[4]] for row in rows) > 10
    )


def test_the_written_trace_obeys_the_physics_and_adds_up_to_the_written_figures(tmp_path):
    site, build = chattering(tmp_path / "site", 4)
    played = run(build())
    tracer = start_part(tmp_path, traced=True)
    for air in played.airtime:
        tracer._sink(air.round, played.trace(air.round))
    played.save(tmp_path)
    radio = [RadioRow(air.round, air.air_bytes, air.payload_bytes, air.frames, 0) for air in played.airtime]
    write_outputs(History.begin(site), tmp_path, MeterTotals.load(tmp_path), radio)

    rows = pl.read_parquet(tmp_path / "trace.parquet").rows(named=True)
    assert max(Counter((row["round"], row["slot"], row["node"]) for row in rows).values()) == 1
    links = site.links(np.arange(SENSORS))
    linked = {frozenset((site.names[a], site.names[b])) for a, b in zip(links.a, links.b, strict=True)}
    sent, air, charge = defaultdict(list), Counter(), Counter()
    for row in rows:
        if row["action"] == "send":
            sent[row["round"], row["slot"], row["frequency"]].append(row)
            air[row["round"]] += 23 + row["payload"]
            charge[row["node"]] += 14 + 0.4 * (17 + row["payload"]) + 20 * (row["ack"] is not None)
    for row in rows:
        if row["action"] == "scan":
            charge[row["node"]] += 70
        elif row["action"] == "listen":
            charge[row["node"]] += 22 + (0 if row["payload"] is None else 0.26 * (17 + row["payload"]))
        if row["ack"] == "sent":
            air[row["round"]] += 25
            charge[row["node"]] += 16
        if row["action"] != "send" and row["payload"] is not None:
            cell = sent[row["round"], row["slot"], row["frequency"]]
            near = [(s["node"], s["payload"]) for s in cell if {s["node"], row["node"]} in linked]
            assert near == [(row["peer"], row["payload"])]
    assert dict(pl.read_csv(tmp_path / "radio.csv").select("round", "air_bytes").rows()) == air
    meters = dict(pl.read_csv(tmp_path / "meters.csv").select("sensor", "radio_uc").rows())
    assert meters == pytest.approx({name: charge[name] for name in site.names[:SENSORS]})
