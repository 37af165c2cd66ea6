"""The revisions of a scenario's site, drawn from its seed. They are also what its rounds are held against."""

import copy
import csv
import json
import random
from pathlib import Path

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

KINDS = (
    "new_query", "new_zeros", "new_zeros", "new_season", "new_resolution", "other_channels", "add_channel",
    "drop_channel", "sort_roster", "add_sensors", "add_sensors", "retire_sensors", "replace_sensor",
    "move_sensor", "add_gateway", "retire_gateway", "new_survey",
)  # fmt: skip


class Plan:
    """The site under one revision, worked out with none of the product's code. Nodes go by their `names`."""

    def __init__(self, scenario):
        sensors, nodes = range(scenario.sensors), range(scenario.sensors + scenario.gateways)
        self.round, self.kinds = 0, []
        self.names = [f"S{node}" if node in sensors else f"G{node - scenario.sensors}" for node in nodes]
        self.roster, self.gateways = list(sensors), list(nodes[scenario.sensors :])
        self.channels = {name: {"resolution": 1, **query} for name, query in scenario.channels.items()}
        self.channel = {sensor: list(self.channels)[sensor % len(self.channels)] for sensor in sensors}
        self.zero = dict.fromkeys(sensors, 0.0)
        self.twin = {sensor: sensor for sensor in sensors}
        """Whose values each sensor reads."""
        self.positions = [tuple(each) for each in scenario.positions.tolist()]
        self.numbers = {node: node for node in nodes}
        """The address that each node should have: the next free one, when it is first listed."""
        self.links = dict(scenario.losses)

    @property
    def sensors(self):
        return 1 + max(number for node, number in self.numbers.items() if node in self.twin)

    def steps(self, values):
        """By number, from one round's values. NaN for none."""
        steps = np.full(self.sensors, np.nan)
        for sensor in self.roster:
            channel, value = self.channels[self.channel[sensor]], values[self.twin[sensor]]
            low, high = channel.get("range") or (-np.inf, np.inf)
            step = np.rint((value - self.zero[sensor]) / channel["resolution"])
            steps[self.numbers[sensor]] = (
                step if low <= value <= high and -(2**31) <= step < 2**31 else np.nan
            )
        return steps

    def peers(self, node):
        return [a + b - node for a, b in self.links if node in (a, b)]

    def connected(self):
        size, pairs = len(self.names), np.array([*self.links], np.int32).reshape(-1, 2)
        part = connected_components(coo_array((np.ones(len(pairs)), pairs.T), (size, size)), False)[1]
        return set(part[self.roster]) <= set(part[self.gateways])

    def write(self, folder, settings):
        """`settings` is the first site.toml."""
        folder.mkdir(parents=True)
        lines = [settings[: settings.index("[channels.")]]
        for name, query in self.channels.items():
            lines += [
                f"[channels.{name}]",
                *(f"{k} = {json.dumps(v)}" for k, v in query.items() if v is not None),
            ]
        (folder / "site.toml").write_text("\n".join(lines) + "\n")
        names, places = self.names, self.positions
        sensors = [(names[each], self.channel[each], self.zero[each], *places[each]) for each in self.roster]
        _table(folder / "sensors.csv", ["sensor", "channel", "zero", *"xyz"], sensors)
        _table(folder / "gateways.csv", ["gateway", *"xyz"], [(names[g], *places[g]) for g in self.gateways])
        links = [(names[a], names[b], loss) for (a, b), loss in self.links.items()]
        _table(folder / "links.csv", ["a", "b", "loss"], links)


def _table(path, header, rows):
    with path.open("w", newline="") as out:
        csv.writer(out).writerows([header, *rows])


class Revisions:
    """`plans[n]` is revision n. Each leaves every sensor a path to a gateway."""

    def __init__(self, scenario):
        self._scenario, self._random = scenario, random.Random(f"revisions {scenario.seed}")
        self.plans, rng = [Plan(scenario)], self._random
        for number in sorted(rng.sample(range(scenario.stormy_rounds), scenario.revisions)):
            plan = copy.deepcopy(self.plans[-1])
            plan.round, plan.kinds = number, []
            for kind in rng.choices(scenario.revision_kinds, k=rng.choice([1, 1, 2, 4])):
                getattr(self, kind)(edited := copy.deepcopy(plan))
                if edited.roster and edited.connected():
                    plan = edited
                    plan.kinds.append(kind)
            for node in *plan.roster, *plan.gateways:
                plan.numbers.setdefault(node, len(plan.numbers))
            self.plans.append(plan)

    def write(self, folder):
        """Beside a site that has been written."""
        folder, last, readings = Path(folder), self.plans[-1], self._scenario.readings
        for plan in self.plans[1:]:
            plan.write(folder / "revisions" / str(plan.round), (folder / "site.toml").read_text())
        twins = {last.names[sensor]: twin for sensor, twin in last.twin.items() if sensor in last.numbers}
        rows = [(number, *row) for number, row in enumerate(readings[:, list(twins.values())].tolist())]
        _table(folder / "readings.csv", ["round", *twins], rows)

    def shift_zeros(self, number, folder):
        """One more revision, from that round on, which needs a letter to every sensor. Returns its roster."""
        plan = copy.deepcopy(self.plans[-1])
        plan.round, plan.zero = number, {sensor: zero + 50 for sensor, zero in plan.zero.items()}
        plan.write(folder / "shifted", (folder / "site.toml").read_text())
        self.plans.append(plan)
        return folder / "shifted" / "sensors.csv"

    def _some(self, plan, most):
        return self._random.sample(plan.roster, self._random.randint(1, min(most, len(plan.roster))))

    def _query(self):
        rng = self._random
        return {
            "k": rng.choice([1, 2, 5, 12]),
            "threshold": rng.choice([1, 40, 300]),
            "top": rng.choice([None, 3, 20]),
        }

    def _add(self, plan, letter, beside):
        """A node that hears this one, and most of its neighbours."""
        node = len(plan.names)
        plan.names.append(f"{letter}{node}")
        plan.positions.append(plan.positions[beside])
        self._link(plan, node, beside)
        return node

    def _link(self, plan, node, beside):
        for peer in [beside, *(each for each in plan.peers(beside) if self._random.random() < 0.8)]:
            if peer != node and not (peer in plan.gateways and plan.names[node][0] in "GH"):
                plan.links[min(peer, node), max(peer, node)] = self._scenario.loss

    def _add_sensor(self, plan, beside):
        sensor = self._add(plan, "N", beside)
        plan.roster.insert(self._random.choice([0, len(plan.roster)]), sensor)
        plan.channel[sensor], plan.zero[sensor] = (
            self._random.choice(list(plan.channels)),
            self._random.choice([0, 7.5]),
        )
        plan.twin[sensor] = self._random.randrange(self._scenario.sensors)

    def _unlink(self, plan, node):
        plan.links = {pair: loss for pair, loss in plan.links.items() if node not in pair}

    def new_query(self, plan):
        plan.channels[self._random.choice(list(plan.channels))].update(self._query())

    def new_zeros(self, plan):
        plan.zero.update(
            (sensor, round(self._random.uniform(-3000, 3000), 1)) for sensor in self._some(plan, 5)
        )

    def new_season(self, plan):
        plan.zero.update((sensor, self._random.uniform(-3000, 3000)) for sensor in plan.roster)

    def new_resolution(self, plan):
        plan.channels[self._random.choice(list(plan.channels))]["resolution"] = self._random.choice(
            [0.3, 2, 25]
        )

    def other_channels(self, plan):
        plan.channel.update(
            (sensor, self._random.choice(list(plan.channels))) for sensor in self._some(plan, 10)
        )

    def add_channel(self, plan):
        name = f"c{plan.round}-{len(plan.kinds)}"
        plan.channels = {name: {"resolution": 1, **self._query()}, **plan.channels}
        plan.channel.update(dict.fromkeys(self._some(plan, 30), name))

    def drop_channel(self, plan):
        if len(plan.channels) > 1:
            del plan.channels[self._random.choice(list(plan.channels))]
            heir = next(iter(plan.channels))
            plan.channel = {
                each: name if name in plan.channels else heir for each, name in plan.channel.items()
            }

    def sort_roster(self, plan):
        self._random.shuffle(plan.roster)

    def add_sensors(self, plan):
        for _ in range(self._random.choice([1, 1, 3, 10])):
            self._add_sensor(plan, self._random.choice(plan.roster))

    def retire_sensors(self, plan):
        for sensor in self._some(plan, 3):
            plan.roster.remove(sensor)
            self._unlink(plan, sensor)

    def replace_sensor(self, plan):
        old = self._random.choice(plan.roster)
        self._add_sensor(plan, old)
        plan.roster.remove(old)
        self._unlink(plan, old)

    def move_sensor(self, plan):
        sensor, beside = self._random.choice(plan.roster), self._random.choice(plan.roster)
        self._unlink(plan, sensor)
        self._link(plan, sensor, beside)
        plan.positions[sensor] = plan.positions[beside]

    def add_gateway(self, plan):
        plan.gateways.insert(0, self._add(plan, "H", self._random.choice(plan.roster)))

    def retire_gateway(self, plan):
        self._unlink(plan, plan.gateways.pop(self._random.randrange(len(plan.gateways))))

    def sort_gateways(self, plan):
        plan.gateways.reverse()

    def new_survey(self, plan):
        for sensor in self._some(plan, 20):
            if peers := plan.peers(sensor):
                self._link(
                    plan,
                    sensor,
                    self._random.choice([each for each in peers if each in plan.roster] or peers),
                )
        plan.links = {pair: loss for pair, loss in plan.links.items() if self._random.random() > 0.03}
