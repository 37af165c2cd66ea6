"""The faults of a mesh, drawn from a seed as a site's events."""

import random

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import dijkstra

from harness.soak import shapes
from harness.soak.bridges import CREW_BATTERIES, SOUND_LOSS
from oddspan.protocol.radio import FREQUENCIES

_BATTERY_ROUNDS = 2
"""Once the faults are over, small batteries are changed this often."""
_WANDERING_PART = 50
"""One spare link in so many changes in each round."""


class MeshFaults:
    """Each seed leaves out some kinds of fault, so that the others go deeper."""

    def __init__(self, scenario):
        self.events = []
        """(slot, action, a, b, value, frequencies), in the order in which they apply."""
        self.kinds = []
        self._scenario = scenario
        self._random = rng = random.Random(f"mesh faults {scenario.seed}")
        self._round_slots = 100 * scenario.round_seconds
        self._calm = scenario.stormy_rounds * self._round_slots
        self._spare = self._spare_links() if scenario.lasting or "wandering" in scenario.traits else set()
        if scenario.wrong_survey:
            self._wrong_survey()
        kinds = [
            self.sensor_off, self.relay_off, self.region_off, self.mass_reboot, self.gateway_off,
            self.blackout, self.bad_link, self.bad_node, self.bad_mesh, self.cut_in_two,
            self.one_way_link, self.bad_frequencies, self.gateway_links, self.moving_dead_zone,
            self.brownouts, self.battery_change,
        ]  # fmt: skip
        kinds = rng.sample(kinds, rng.randint(2, len(kinds))) + [self.sensor_off] * rng.randint(0, 3)
        for _ in range(round(scenario.mesh_faults * scenario.stormy_rounds)):
            kind = rng.choice(kinds)
            kind(*self._spell())
            self.kinds.append(kind.__name__)
        if "wandering" in scenario.traits:
            self._wander()
        if "crew" in scenario.traits:
            self._crew()
        if scenario.dead_gateways:
            self._dead_gateways()
        if scenario.shape == "girder":
            self._deaf_hub()
        if scenario.capacity_mah:
            self._keep_batteries_full()
        self.events.sort(key=lambda event: event[0])

    def powered(self, number):
        """Which sensors have power at second 0 of a round."""
        power = np.ones(self._scenario.sensors, bool)
        for slot, action, node, *_ in self.events:
            if slot > number * self._round_slots:
                break
            if action.startswith("sensor"):
                power[node] = action == "sensor_on"
        return power

    def _spell(self):
        """Most start while the radios are busiest, and last from one slot to tens of rounds."""
        rng, slots = self._random, self._round_slots
        start = rng.randrange(self._scenario.stormy_rounds) * slots
        start += rng.choice([0, *(rng.randrange(span) for span in (150, 500, 500, 1200, slots, slots))])
        length = 1 + rng.randrange(rng.choice([20, 300, slots, slots, 3 * slots, 8 * slots, 30 * slots]))
        return start, min(start + length, self._calm)

    def _off(self, start, stop, nodes, spread=0):
        for node in nodes:
            kind = "sensor" if node < self._scenario.sensors else "gateway"
            self.events.append((start, f"{kind}_off", node))
            self.events.append((min(stop + self._random.randint(0, spread), self._calm), f"{kind}_on", node))

    def _spare_links(self):
        """Those outside a random forest that leaves each sensor a way to a gateway."""
        scenario = self._scenario
        size = scenario.sensors + scenario.gateways
        costs = [
            self._random.uniform(1, 3) + size * 3 * (loss > SOUND_LOSS) for loss in scenario.losses.values()
        ]
        graph = coo_array((costs, np.array(scenario.links, np.int32).T), (size, size))
        via = dijkstra(graph, False, range(scenario.sensors, size), True, min_only=True)[1]
        return {(a, b) for a, b in scenario.links if via[a] != b and via[b] != a}

    def _lossy(self, start, stop, pairs, losses=(0.3, 0.5, 0.8, 1, 1), action="link_loss", frequencies=()):
        """If the scenario allows it, half of the spells never end on the spare links."""
        loss, lasts = self._random.choice(losses), self._random.random() < 0.5
        lasts &= self._scenario.lasting
        for a, b in pairs:
            self.events.append((start, action, a, b, loss, frequencies))
            if not (lasts and self._spare.intersection([(a, b), (b, a)])):
                mended = [(a, b, 0)] if frequencies else self._as_surveyed(a, b)
                self.events += [(stop, action, *each, frequencies) for each in mended]

    def _as_surveyed(self, a, b):
        """The links that these ends name, with their losses. Those that revisions add have the usual one."""
        losses, usual = self._scenario.losses, (a, b, self._scenario.loss)
        if not self._scenario.bridge:
            return [usual]
        if b is not None:
            return [(a, b, losses[min(a, b), max(a, b)])]
        return [usual, *((*link, loss) for link, loss in losses.items() if a is None or a in link)]

    def _wander(self):
        """To the end of the run, some of the spare links get better or worse in every round."""
        rng, losses, spare = self._random, self._scenario.losses, sorted(self._spare)
        for number in range(self._scenario.rounds):
            for link in rng.sample(spare, len(spare) // _WANDERING_PART):
                loss = min(1, losses[link] * rng.lognormvariate(0, 1.2))
                slot = number * self._round_slots + rng.randrange(self._round_slots)
                self.events.append((slot, "link_loss", *link, round(loss, 3)))

    def _crew(self):
        """It walks along the deck. Each sensor is without a battery for up to four rounds."""
        rng, slots = self._random, self._round_slots
        first = rng.randrange(self._scenario.sensors - CREW_BATTERIES)
        for place in range(CREW_BATTERIES):
            start = self._calm * place // CREW_BATTERIES
            stop = min(self._calm, start + rng.randrange(slots // 3, 4 * slots))
            self._off(start, stop, [first + place])
            self.events.append((stop, "battery_change", first + place))

    def _dead_gateways(self):
        """No other fault gives them their power back early."""
        scenario, start = self._scenario, self._spell()[0]
        dead = self._random.sample(range(scenario.sensors, len(scenario.positions)), scenario.dead_gateways)
        self.events = [
            (slot, action, node, *rest)
            for slot, action, node, *rest in self.events
            if not (action == "gateway_on" and node in dead and slot >= start)
        ]
        self.events += [(start, "gateway_off", node) for node in dead]
        if not shapes.stay_dead(scenario):
            self.events += [(self._calm, "gateway_on", node) for node in dead]
        self.kinds.append("dead_gateways")

    def _deaf_hub(self):
        """With the last fault the first hub loses its gauges for good, and the others must seat them."""
        gauges = [b for a, b in self._scenario.links if a == 0 and b < self._scenario.sensors]
        self.events += [(self._calm, "link_loss", 0, gauge, 1) for gauge in gauges]
        self.kinds.append("deaf_hub")

    def _wrong_survey(self):
        for link in self._scenario.links:
            if self._random.random() < self._scenario.wrong_survey:
                fault = self._random.choice([self._lossy, self._lossy, self._one_way, self._on_frequencies])
                fault(0, self._calm, [link])
        self.kinds.append("wrong_survey")

    def _keep_batteries_full(self):
        last = self._scenario.script.plans[-1]
        for number in range(self._scenario.stormy_rounds, len(self._scenario.readings), _BATTERY_ROUNDS):
            slot = number * self._round_slots
            self.events += [(slot, "battery_change", last.names[sensor]) for sensor in sorted(last.roster)]
        self.kinds.append("small_batteries")

    def _one_way(self, start, stop, pairs):
        self._lossy(start, stop, [self._random.sample(pair, 2) for pair in pairs], action="one_way_loss")

    def _on_frequencies(self, start, stop, pairs):
        first, count = self._random.randrange(FREQUENCIES), self._random.choice([1, 4, 4, 8, 12])
        frequencies = [(first + each) % FREQUENCIES for each in range(count)]
        self._lossy(start, stop, pairs, action="frequency_loss", frequencies=frequencies)

    def _some_links(self):
        links = self._scenario.links
        return self._random.sample(links, min(len(links), self._random.choice([1, 3, 20])))

    def _nearest(self, node, count):
        positions = self._scenario.positions
        gaps = np.linalg.norm(positions[: self._scenario.sensors] - positions[node], axis=1)
        return np.argsort(gaps, kind="stable")[:count].tolist()

    def _sensor(self):
        return self._random.randrange(self._scenario.sensors)

    def _gateway(self):
        return self._scenario.sensors + self._random.randrange(self._scenario.gateways)

    def sensor_off(self, start, stop):
        self._off(start, stop, [self._sensor()])

    def relay_off(self, start, stop):
        self._off(start, stop, [self._random.choice(self._nearest(self._gateway(), 8))])

    def region_off(self, start, stop):
        self._off(start, stop, self._nearest(self._sensor(), self._random.randint(2, 25)), spread=500)

    def mass_reboot(self, start, stop):
        share = self._random.choice([0.2, 0.6, 1])
        sensors = [sensor for sensor in range(self._scenario.sensors) if self._random.random() < share]
        self._off(start, stop, sensors, spread=self._random.choice([0, self._round_slots]))

    def gateway_off(self, start, stop):
        self._off(start, stop, [self._gateway()])

    def blackout(self, start, stop):
        self._off(start, stop, range(self._scenario.sensors + self._scenario.gateways))

    def bad_link(self, start, stop):
        self._lossy(start, stop, self._some_links())

    def one_way_link(self, start, stop):
        self._one_way(start, stop, self._some_links())

    def bad_frequencies(self, start, stop):
        pairs = self._random.choice([self._some_links(), [(self._gateway(), None)], [(None, None)]])
        self._on_frequencies(start, stop, pairs)

    def gateway_links(self, start, stop):
        gateway = self._gateway()
        links = [link for link in self._scenario.links if gateway in link]
        self._lossy(start, stop, self._random.sample(links, -(-len(links) * 2 // 3)), losses=(1,))

    def moving_dead_zone(self, start, stop):
        """Its sensors keep their power. It goes along the mesh, a few sensors at each step."""
        order = np.argsort(self._scenario.positions[: self._scenario.sensors, 0], kind="stable").tolist()
        path, size = order[self._random.randrange(len(order)) :: 4][:12], self._random.randint(2, 15)
        times = np.linspace(start, stop, len(path) + 1).astype(int).tolist()
        for centre, begin, end in zip(path, times, times[1:], strict=False):
            self._lossy(begin, end, [(node, None) for node in self._nearest(centre, size)], losses=(1,))

    def brownouts(self, start, stop):
        """The same few sensors reboot again and again, for up to 20 rounds."""
        rng, slots = self._random, self._round_slots
        sensors = self._nearest(rng.choice([self._sensor(), self._gateway()]), rng.choice([1, 1, 4]))
        stop, gap = min(start + rng.randint(2, 20) * slots, self._calm), rng.choice([slots // 2, 2 * slots])
        while start < stop:
            self._off(start, start + 1 + rng.randrange(gap // 4), sensors)
            start += gap // 4 + 1 + rng.randrange(gap)

    def battery_change(self, start, stop):
        sensors = self._nearest(self._sensor(), self._random.choice([1, 10, 150]))
        self.events += [(start, "battery_change", sensor) for sensor in sensors]

    def bad_node(self, start, stop):
        node = self._gateway() if self._random.random() < 0.2 else self._sensor()
        self._lossy(start, stop, [(node, None)])

    def bad_mesh(self, start, stop):
        self._lossy(start, stop, [(None, None)], losses=(0.2, 0.3, 0.4, 0.6, 1))

    def cut_in_two(self, start, stop):
        x = self._scenario.positions[:, 0]
        cut = x[self._sensor()]
        self._lossy(start, stop, [(a, b) for a, b in self._scenario.links if (x[a] < cut) != (x[b] < cut)])
