"""The shape of the answers about the mesh itself. `models.py` has the conventions."""

from dataclasses import dataclass
from typing import Literal

from oddspan.api.models import Battery, Place

Basis = Literal["reported", "reckoned"]


@dataclass(frozen=True)
class MeshSource:
    """What the stations have of one `gateway`'s mesh, and whether that gateway is `answering` now.

    The gateway that it is `served_by` sent its routes at the time `as_of`. Its links were probed in the
    `census` of that time. All are null where no gateway has sent any, as with wired sensors.
    """

    gateway: str
    answering: bool | None
    served_by: str | None
    as_of: str | None
    census: str | None


@dataclass(frozen=True)
class MeshLink:
    """`loss` is the part of its frames that a link loses, as one figure for both ways.

    Its `basis` is the `census`, or later `traffic` that has failed, or else the `survey`. It was `measured`
    at that time. `a_to_b` and `b_to_a` are each way's loss in the census. A link is `in_use` if one end is
    the other's parent, and `poor` if it was measured to lose over a third.
    """

    a: str
    b: str
    loss: float
    basis: Literal["census", "traffic", "survey"]
    measured: str | None
    surveyed: float
    a_to_b: float | None
    b_to_a: float | None
    in_use: bool
    poor: bool


@dataclass(frozen=True)
class MeshLinks:
    """Of the `count` that were asked about, so many are `measured`, `poor`, and `poor_in_use`.

    The survey gives `newly_poor` of the poor ones under half of their loss. `links` is one page. It begins
    with the poor ones, those in use first, and then goes by how much worse than surveyed they are.
    """

    count: int
    measured: int
    poor: int
    poor_in_use: int
    newly_poor: int
    links: list[MeshLink]
    sources: list[MeshSource]


@dataclass(frozen=True)
class MeshRoute:
    """A sensor sends to its `parent`, which may be a gateway, over a link with that measured `loss`.

    Readings go up a `cluster` to its aggregator, and summaries go on up the `trunk`. A sensor on both
    has a route for each `part`. It is so many `hops` to the gateway; null if its parents lead to none.
    """

    sensor: str
    parent: str
    part: Literal["cluster", "trunk"]
    hops: int | None
    loss: float | None


@dataclass(frozen=True)
class MeshRoutes:
    """By rising number or, for one sensor, from it to its gateway."""

    routes: list[MeshRoute]
    sources: list[MeshSource]


@dataclass(frozen=True)
class MissingSensor:
    """It was `last_heard` in that round, when its route led through `parent`. Null is never, or not known."""

    place: Place
    last_heard_round: int | None
    last_heard: str | None
    parent: str | None
    battery: Battery | None


@dataclass(frozen=True)
class WayOut:
    """The routes of so many `sensors` of a group left it by the link from `sensor` to `parent`.

    `parent_heard` is of now, and `loss` is that link's as last measured.
    """

    sensor: str
    parent: str
    sensors: int
    parent_heard: bool
    loss: float | None


@dataclass(frozen=True)
class MissingGroup:
    """`count` sensors that links join, each last heard within two rounds of its neighbour.

    The survey links them to so many other `neighbours`, of which `neighbours_heard` are heard now.
    `ways_out` has the ten most used. `summary` says all this in words.
    """

    count: int
    summary: str
    neighbours: int
    neighbours_heard: int
    ways_out: list[WayOut]
    sensors: list[MissingSensor]


@dataclass(frozen=True)
class Missing:
    """The `count` sensors and relays that `round` did not hear. `groups` has the largest 1,000."""

    round: int | None
    count: int
    groups: list[MissingGroup]
    sources: list[MeshSource]


@dataclass(frozen=True)
class BatteryForecast:
    """A battery is `due` for a change when a tenth of it is left. That date errs on the early side.

    `reported_share` was left at the time `reported`. `left_share` is reckoned from there to now, or from a
    full battery if there is no report. `drain_uc` is the charge a round. Its `drain_basis` says whether the
    sensor's reports give it, or its gateway's reckoning. `remark` says why a figure is null.
    """

    sensor: str
    due: str | None
    empty: str | None
    left_share: float | None
    left_basis: Basis | None
    drain_uc: float | None
    drain_basis: Basis | None
    reported_share: float | None
    reported: str | None
    remark: str | None
    x: float
    y: float
    z: float


@dataclass(frozen=True)
class BatteryForecasts:
    """One page of `count`, as of `round`: the soonest due first, and those without a date last."""

    round: int | None
    count: int
    batteries: list[BatteryForecast]
