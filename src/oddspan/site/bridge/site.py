"""The Tessaly Strait Crossing, generated span by span as its parts are asked for.

Span s holds sensors `s * n` to `(s + 1) * n - 1` and gateway s. Nothing here grows with the whole bridge,
apart from `channel_of` and `home`, which are made only for a process that asks for them.
"""

import re
from collections.abc import Callable, Iterator, Sequence
from functools import cached_property, lru_cache
from pathlib import Path
from typing import Final, overload

import numpy as np
from numpy.typing import ArrayLike, NDArray

from oddspan.errors import UserError
from oddspan.settings import limits
from oddspan.settings.schema import SiteSettings
from oddspan.settings.values import Readings
from oddspan.site.bridge.loads import SpanLoads, draw_cracks
from oddspan.site.bridge.span import KINDS, LENGTH_M, LOSS, BridgeSpan
from oddspan.site.events import event_notices, read_events
from oddspan.site.graph import slice_ranks
from oddspan.site.links import Links, hop_bytes
from oddspan.site.model import FaultEvent, Site, ValuesAre

SPANS_KEPT: Final = 4
"""Spans whose links stay in memory: enough for one gateway's survey."""
BASELINES_KEPT: Final = 16


class BridgeNames(Sequence[str]):
    """Such as S3-hanger-0412, and G3 for that span's gateway."""

    def __init__(self, labels: list[str], spans: int) -> None:
        self._labels, self._spans = labels, spans
        self._places = {label: place for place, label in enumerate(labels)}

    def __len__(self) -> int:
        return self._spans * (len(self._labels) + 1)

    @overload
    def __getitem__(self, node: int) -> str: ...
    @overload
    def __getitem__(self, node: slice) -> list[str]: ...
    def __getitem__(self, node: int | slice) -> str | list[str]:
        if isinstance(node, slice):
            return self._spelt(range(len(self))[node])
        span, place = divmod(range(len(self))[node], len(self._labels))
        if span < self._spans:
            return f"S{span + 1}-{self._labels[place]}"
        return f"G{(span - self._spans) * len(self._labels) + place + 1}"

    def _spelt(self, nodes: range) -> list[str]:
        """A span at a time, which is twenty times as fast."""
        names, size = list[str](), len(self._labels)
        while nodes and nodes.step == 1 and nodes[0] < self._spans * size:
            span, place = divmod(nodes[0], size)
            prefix, labels = f"S{span + 1}-", self._labels[place : place + len(nodes)]
            names += [prefix + label for label in labels]
            nodes = nodes[len(labels) :]
        return names + [self[each] for each in nodes]

    def number(self, name: str) -> int:
        parts = re.fullmatch(r"S([1-9][0-9]{0,5})-(.*)|G([1-9][0-9]{0,5})", name)
        if parts and parts[3] and int(parts[3]) <= self._spans:
            return self._spans * len(self._labels) + int(parts[3]) - 1
        if parts and parts[1] and int(parts[1]) <= self._spans and parts[2] in self._places:
            return (int(parts[1]) - 1) * len(self._labels) + self._places[parts[2]]
        raise KeyError(name)


@lru_cache(2)
def _channels(of_a_span: bytes, spans: int) -> NDArray[np.int32]:
    """Revisions share this array and the next, which take 480 MB with 10,000 spans."""
    return np.tile(np.frombuffer(of_a_span, np.int32), spans)


@lru_cache(2)
def _homes(size: int, spans: int) -> NDArray[np.int32]:
    return np.repeat(np.arange(spans, dtype=np.int32), size)


class BridgeSite(Site):
    names: BridgeNames

    def __init__(self, folder: Path, settings: SiteSettings, files: dict[str, Path]) -> None:
        super().__init__(folder, settings, files)
        assert settings.bridge is not None
        where, listed = folder / "site.toml", [channel.name for channel in self.channels]
        names = [kind if kind in listed else kind.partition("-")[2] for kind in KINDS]
        if set(names) != set(listed):
            raise UserError(
                f"{where}: [bridge] needs the channels {', '.join(KINDS)}, and no other; "
                "strain or vibration stands for any that are left out"
            )
        if settings.radio.range_m is not None:
            raise UserError(f"{where}: [bridge] makes its own links, so [radio] cannot set range_m")
        self._bridge, self._events_path = settings.bridge, files.get("events.csv")
        self._loss = LOSS if settings.radio.loss is None else settings.radio.loss
        if self._loss == 1:
            raise UserError(f"{where}: with [bridge], [radio] loss must be below 1")
        self._layout = BridgeSpan(self._bridge.sensors_per_span)
        self._size = self._layout.sensors
        self._channel: NDArray[np.int32] = np.array(list(map(listed.index, names)), np.int32)[
            self._layout.kind
        ]
        self._span_links = lru_cache(SPANS_KEPT)(self._draw_links)
        self._span_baselines = lru_cache(BASELINES_KEPT)(lambda span: self._loads(span).baselines())
        self.gateways = self._bridge.spans
        self.sensors = self.gateways * self._size
        self.names = BridgeNames(self._layout.labels(), self.gateways)
        self.endless = self._bridge.rounds is None
        self.cracks = draw_cracks(self._layout, self.gateways, self._bridge.seed)

    @property
    def rounds(self) -> int:
        return limits.MAX_ROUNDS if self.endless else self._bridge.rounds or 0

    @cached_property
    def channel_of(self) -> NDArray[np.int32]:
        return _channels(self._channel.tobytes(), self.gateways)

    @cached_property
    def channel_sizes(self) -> dict[str, int]:
        counts = np.bincount(self._channel, minlength=len(self.channels)) * self.gateways
        return {channel.name: count for channel, count in zip(self.channels, counts.tolist(), strict=True)}

    @cached_property
    def home(self) -> NDArray[np.int32]:
        return _homes(self._size, self.gateways)

    @cached_property
    def events(self) -> list[FaultEvent]:
        return read_events(self.events_file, self, self.find) if self.events_file else []

    def find(self, name: str) -> int:
        try:
            return self.number(name[:1].upper() + name[1:].lower())
        except KeyError:
            example = f"{self.names[0]} and {self.names[-1]}"
            raise LookupError(
                f"node {name!r} is not on this bridge, whose names are like {example}"
            ) from None

    def number(self, name: str) -> int:
        return self.names.number(name)

    def _locate(self, nodes: ArrayLike) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        """Each node's span, and its number in the layout."""
        nodes = np.asarray(nodes, np.int64)
        is_sensor = nodes < self.sensors
        span, place = np.divmod(nodes, self._size)
        return np.where(is_sensor, span, nodes - self.sensors), np.where(is_sensor, place, self._size)

    def home_of(self, nodes: ArrayLike) -> NDArray[np.int64]:
        return self._locate(nodes)[0]

    def channels_of(self, sensors: ArrayLike) -> NDArray[np.int32]:
        return self._channel[np.asarray(sensors, np.int64) % self._size]

    def members(self, gateway_row: int) -> NDArray[np.int64]:
        return np.arange(gateway_row * self._size, (gateway_row + 1) * self._size)

    def typical_nodes(self) -> NDArray[np.int64]:
        return np.append(self.members(0), self.sensors)

    def neighbour_gateways(self, gateway_row: int) -> list[int]:
        return [row for row in (gateway_row - 1, gateway_row + 1) if 0 <= row < self.gateways]

    def positions(self, nodes: ArrayLike) -> NDArray[np.float64]:
        span, place = self._locate(nodes)
        positions = self._layout.positions[place]
        positions[:, 0] = (positions[:, 0] + span * LENGTH_M).round(1)
        return positions

    def raw_bytes(self, nodes: ArrayLike) -> NDArray[np.float64]:
        return self._layout.hops[self._locate(nodes)[1]] * hop_bytes(np.array([self._loss]))

    def _draw_links(self, span: int) -> Links:
        """Those within a span, and those to the next."""
        first, seed = span * self._size, self._bridge.seed
        pairs = self._layout.links(seed, span)
        pairs = np.where(pairs == self._size, self.sensors + span, pairs + first)
        if span + 1 < self.gateways:
            pairs = np.concatenate(
                [pairs, self._layout.border_links(seed, span) + np.array([first, first + self._size])]
            )
        key = np.unique(pairs.min(axis=1) << 32 | pairs.max(axis=1))
        links = Links(key >> 32, key & 0xFFFFFFFF, np.full(len(key), self._loss))
        return links.where(links.a != links.b)

    def _by_span(self, nodes: ArrayLike) -> Iterator[tuple[int, NDArray[np.int64], NDArray[np.int64]]]:
        """Each span that holds some of the nodes, their indices in `nodes`, and their places in the span."""
        span, place = self._locate(nodes)
        order = np.argsort(span, kind="stable")
        spans, starts = np.unique(span[order], return_index=True)
        for each, indices in zip(spans.tolist(), np.split(order, starts)[1:], strict=True):
            yield each, indices, place[indices]

    def links(self, nodes: ArrayLike) -> Links:
        nodes = np.asarray(nodes, np.int64)
        held = {span: nodes[indices] for span, indices, _ in self._by_span(nodes)}
        parts = [Links(nodes[:0], nodes[:0], np.empty(0))]
        for span in sorted({max(span - back, 0) for span in held for back in (0, 1)}):
            near = np.concatenate([held.get(each, nodes[:0]) for each in (span, span + 1)])
            parts.append(self._span_links(span).touching(near))
        return Links(*map(np.concatenate, zip(*parts, strict=True)))

    def _loads(self, span: int) -> SpanLoads:
        return SpanLoads(self._layout, self._bridge.seed, span, self.round_seconds, self.cracks)

    def _baselines(self, sensors: ArrayLike, row: int) -> NDArray[np.float64]:
        found = np.zeros(len(np.asarray(sensors)))
        for span, indices, places in self._by_span(sensors) if self._bridge.baselines else ():
            found[indices] = np.append(self._span_baselines(span)[row], 0)[places]
        return found

    def zeros(self, sensors: ArrayLike) -> NDArray[np.float64]:
        return self._baselines(sensors, 0)

    def per_kelvin(self, sensors: ArrayLike) -> NDArray[np.float64]:
        return self._baselines(sensors, 1)

    @cached_property
    def values_are(self) -> list[ValuesAre]:
        strained = self._channel[~self._layout.vibration] if self._bridge.baselines else ()
        return ["compensated" if channel in strained else "raw" for channel in range(len(self.channels))]

    def values(self, nodes: ArrayLike) -> Readings:
        return self._in_range(nodes, self._generated(nodes, SpanLoads.values))

    def temperatures(self, nodes: ArrayLike) -> Readings:
        return self._generated(nodes, SpanLoads.temperatures)

    def _generated(self, nodes: ArrayLike, read: Callable[[SpanLoads, int], NDArray[np.float64]]) -> Readings:
        count = len(np.asarray(nodes))
        parts = [(self._loads(span), indices, places) for span, indices, places in self._by_span(nodes)]

        def in_round(number: int) -> NDArray[np.float64]:
            values = np.full(count, np.nan)
            for loads, indices, places in parts if number < self.rounds else []:
                values[indices] = np.append(read(loads, number), np.nan)[places]
            return values

        return in_round

    def owner(self, hosts: int, nodes: ArrayLike, cut_across: bool = False) -> NDArray[np.int64]:
        span, place = self._locate(nodes)
        if hosts <= self.gateways and not cut_across:
            return span * hosts // self.gateways
        ranks = span * self._size + np.where(place == self._size, self._size // 2, place)
        return slice_ranks(ranks, self.sensors, hosts, self.gateways)

    def share(self, hosts: int, index: int, cut_across: bool = False) -> NDArray[np.int64]:
        first = max(index * self.gateways // hosts - 1, 0)
        end = min((index + 1) * self.gateways // hosts + 2, self.gateways)
        near = np.r_[first * self._size : end * self._size, self.sensors + first : self.sensors + end]
        return np.compress(self.owner(hosts, near, cut_across) == index, near)

    def check(self) -> list[str]:
        self._require_learners()
        notices, doubts = event_notices(self._events_path, self) if self._events_path else ([], [])
        if doubts:
            raise UserError(doubts[0])
        return notices

    def _roster_identity(self) -> object:
        # NumPy may change its random streams, and two machines must not each play their own bridge.
        drawn = self._layout.border_links(self._bridge.seed, 0).tolist(), self._channel.tolist()
        return self.gateways, self._bridge.seed, drawn
