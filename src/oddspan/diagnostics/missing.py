"""What is on record of the sensors that the last round did not hear.

A silent radio gives no cause, so none is named. But the facts differ: a sensor that loses power goes alone,
among neighbours that are still heard, and those behind a blocked link go together and share a way out.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from functools import cache
from typing import Final

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components

from oddspan.api.mesh import Missing, MissingGroup, MissingSensor, WayOut
from oddspan.api.models import Battery
from oddspan.detect.exact import Ints
from oddspan.diagnostics.atlas import Atlas, share, way_of
from oddspan.diagnostics.log_facts import LogFacts
from oddspan.protocol.battery import LOW_PARTS

TOGETHER_ROUNDS: Final = 2
"""A fault in the middle of a round takes some sensors from that round, and the rest from the next."""
MOST_GROUPS: Final = 1000
MOST_WAYS: Final = 10


class Absentees:
    def __init__(self, atlas: Atlas, facts: LogFacts, among: Ints) -> None:
        """Of these rising sensors."""
        self._atlas, self._facts, site = atlas, facts, atlas.site
        self._answers = cache(self._is_there)
        sensors = among[facts.missing_since(among) >= 0]
        since = facts.missing_since(sensors)
        heard = np.where(since > facts.installed(sensors), since - 1, -1)
        self._last_heard: dict[int, int] = dict(zip(sensors.tolist(), heard.tolist(), strict=True))
        self._parents = {
            sensor: atlas.numbered(parents)
            for (sensor, last), chart in zip(self._last_heard.items(), atlas.charts_of(sensors), strict=True)
            if chart and last >= 0 and (parents := chart.parents_in(sensor, last))
        }
        links = site.links(sensors)
        ends = np.array(links.where(links.loss < 1)[:2])
        inner = np.searchsorted(sensors, ends[:, np.isin(ends, sensors).all(axis=0)])
        inner = np.hstack([inner, self._beside_silent_gateways(ends, sensors, since)])
        a, b = inner[:, abs(since[inner[0]] - since[inner[1]]) <= TOGETHER_ROUNDS]
        graph = csr_array((np.ones(len(a)), (a, b)), (len(sensors),) * 2)
        labels = connected_components(graph, directed=False)[1]
        self._members, self._around = defaultdict[int, list[int]](list), defaultdict[int, set[int]](set)
        for sensor, label in zip(sensors.tolist(), labels.tolist(), strict=True):
            self._members[label].append(sensor)
        sides = np.where(np.isin(ends, sensors), np.append(labels, -1)[np.searchsorted(sensors, ends)], -1)
        border = sides[0] != sides[1]
        for label, other in zip(
            sides[:, border].ravel().tolist(), ends[::-1, border].ravel().tolist(), strict=True
        ):
            self._around[label].add(other)

    def _beside_silent_gateways(self, ends: Ints, sensors: Ints, since: Ints) -> Ints:
        """Pairs of rows in `sensors`. A gateway that is missing too links its neighbours."""
        near, gateways = np.sort(ends[:, ends.max(axis=0) >= self._atlas.site.sensors], axis=0)
        own = np.unique(gateways)
        silent = ~np.isin(gateways, own[np.array(self._are_heard(own.tolist()), bool)])
        rows, gateways = np.searchsorted(sensors, near[silent]), gateways[silent]
        order = np.lexsort((since[rows], gateways))
        return np.array([rows[order][:-1], rows[order][1:]])[:, np.diff(gateways[order]) == 0]

    def listing(self, about: Ints, limit: int) -> Missing:
        """The groups that hold any of those sensors. Each lists `limit` members, with those first."""
        wanted = set(about.tolist())
        groups = [(label, own) for label, own in self._members.items() if not wanted.isdisjoint(own)]
        groups.sort(key=lambda each: (-len(each[1]), self._last_heard[each[1][0]]))
        shown = [
            self._group(own, sorted(own, key=lambda each: each not in wanted)[:limit], self._around[label])
            for label, own in groups[:MOST_GROUPS]
        ]
        round = self._facts.round
        return Missing(
            round if round >= 0 else None, sum(len(own) for _, own in groups), shown, self._atlas.sources
        )

    def _group(self, members: list[int], shown: list[int], around: set[int]) -> MissingGroup:
        ways, heard = self._ways_out(members), sum(self._are_heard(sorted(around)))
        on_air = not self._atlas.site.wired
        summary = [
            self._when(members),
            *_ways_in_words(len(members), ways),
            *[_neighbours_in_words(len(members), len(around), heard)] * on_air,
            *self._gateways_in_words(members),
            *[self._batteries_in_words(members)] * (on_air or any(map(self._facts.charges.get, members))),
        ]
        sensors = list(self._described(shown))
        return MissingGroup(len(members), " ".join(summary), len(around), heard, ways[:MOST_WAYS], sensors)

    def _described(self, sensors: list[int]) -> Iterator[MissingSensor]:
        atlas = self._atlas
        for place in atlas.views.places(sensors):
            last, way = self._last_heard[place.number], way_of(self._parents, place.number)
            number, time = (last, atlas.time(last)) if last >= 0 else (None, None)
            battery: Battery | None = None
            if charge := self._facts.charges.get(place.number):
                battery = atlas.views.battery_at(place, charge, atlas.time(last + 1))
            yield MissingSensor(
                place, number, time, atlas.site.names[way[0].parent] if way else None, battery
            )

    def _are_heard(self, nodes: list[int]) -> list[bool]:
        first, since = self._atlas.site.sensors, self._facts.missing_since(np.array(nodes, np.int64))
        return [
            missing < 0 if node < first else self._answers(node - first)
            for node, missing in zip(nodes, since.tolist(), strict=True)
        ]

    def _is_there(self, mesh: int) -> bool:
        """One that makes no deposits shows that it is there only by its sensors' readings."""
        if (answering := self._atlas.is_answering(mesh)) is not None:
            return answering
        return bool((self._facts.missing_since(self._atlas.site.members(mesh)) < 0).any())

    def _ways_out(self, members: list[int]) -> list[WayOut]:
        own = set(members)
        inside = {sensor: self._parents[sensor] for sensor in own & self._parents.keys()}
        lasts = (hop for sensor in members for hop in way_of(inside, sensor)[-1:])
        counts = Counter((hop.sensor, hop.parent) for hop in lasts if hop.parent not in own)
        found = [(top, parent, count) for (top, parent), count in counts.most_common()]
        names, parents = self._atlas.site.names, [parent for _, parent, _ in found]
        losses = self._atlas.measured([top for top, *_ in found], parents).loss.tolist()
        return [
            WayOut(names[top], names[parent], count, heard, share(loss))
            for (top, parent, count), heard, loss in zip(found, self._are_heard(parents), losses, strict=True)
        ]

    def _when(self, members: list[int]) -> str:
        name, last = self._atlas.site.names[members[0]], max(map(self._last_heard.__getitem__, members))
        if len(members) == 1:
            who, was, has = f"{name} is missing alone, and", "was", "has"
        else:
            who, was, has = f"{len(members):,} linked sensors are missing together, and", "were", "have"
        if last < 0:
            return f"{who} {has} never been heard."
        return f"{who} {was} last heard in round {last}, at {self._atlas.in_words(last)}."

    def _gateways_in_words(self, members: list[int]) -> Iterator[str]:
        site = self._atlas.site
        for home in np.unique(site.home_of(members)).tolist():
            if home < 0:
                yield "The survey has no path from there to a gateway."
            elif self._atlas.is_answering(home) is False:
                yield f"The gateway {site.names[site.sensors + home]} is not answering."
            elif not self._answers(home):
                yield f"Nothing comes through the gateway {site.names[site.sensors + home]}."

    def _batteries_in_words(self, members: list[int]) -> str:
        charges = list(filter(None, map(self._facts.charges.get, members)))
        if not charges:
            return (
                "Its battery has not reported."
                if len(members) == 1
                else "None of their batteries has reported."
            )
        least = max(charges, key=lambda each: each.parts)
        left = f"{least.left_share:.1%} left at {self._atlas.in_words(least.round)}"
        low = sum(each.parts >= LOW_PARTS for each in charges)
        if len(members) == 1:
            return f"Its battery {'was low, with' if low else 'had'} {left}."
        name = self._atlas.site.names[least.sensor]
        reported = f"Of their batteries, {len(charges):,} had reported and {low:,} were low"
        return f"{reported}; the lowest, {name}, had {left}."


def _ways_in_words(members: int, ways: Sequence[WayOut]) -> Iterator[str]:
    if not ways:
        return
    way = ways[0]
    parent = f"{way.parent}, which is {'still heard' if way.parent_heard else 'not heard either'}."
    if members == 1:
        yield f"Its route led through {parent}"
    elif way.sensors == members:
        yield f"All their routes led over one link, from {way.sensor} to {parent}"
    else:
        links = f"{len(ways):,} links" if len(ways) > 1 else "one link"
        yield f"Their routes left the group by {links}; {way.sensors:,} led from {way.sensor} to {parent}"
    if way.loss is not None:
        yield f"That link lost {way.loss:.0%} when it was last measured."


def _neighbours_in_words(members: int, neighbours: int, heard: int) -> str:
    if not neighbours:
        return f"The survey links {'it' if members == 1 else 'them'} to no other node."
    whose = "its" if members == 1 else "the group's"
    if neighbours == 1:
        return f"{whose.capitalize()} only neighbour is {'' if heard else 'not '}heard."
    return f"Of {whose} {neighbours:,} neighbours, {heard:,} {'is' if heard == 1 else 'are'} heard."
