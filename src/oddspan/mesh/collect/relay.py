"""What a node holds in a round, and how it adds its children's reports to that. A gateway is a relay too.

Nothing is counted twice, because:

1. In the standing pass a value goes to one parent only, and the first aggregator that keeps it counts it.
2. A value that travels in any other way stays named. Only the gateway counts it, if no summary has.
3. Every summary comes with its contributors, and two that share one are never merged.
"""

from typing import Final, Protocol

from oddspan.detect.query import Query
from oddspan.detect.summary import decode_summary, encode_summary, merge, summarize
from oddspan.errors import DecodeError
from oddspan.mesh.collect import values
from oddspan.mesh.collect.messages import (
    Call,
    Contributors,
    Errand,
    PlanId,
    Purpose,
    Report,
    errands_for,
    search_depth,
)
from oddspan.mesh.collect.values import Kinds, Values
from oddspan.mesh.mac import downlink, frames
from oddspan.mesh.mac.frames import AGGREGATOR, RESCUE_PASS
from oddspan.mesh.mac.jobs import Job, Jobs
from oddspan.mesh.mac.link import Link, Standing
from oddspan.mesh.mac.uplink import LONG_PATIENCE_PERIODS, Feed
from oddspan.mesh.timeline import PATIENCE_PERIODS

MOST_FORWARDED: Final = 96
"""A node with more values aggregates. They fill three frames, about what a summary and its calls cost."""
MOST_PLANLESS: Final = 400
"""An aggregator without the plan forwards up to this many values. More wait for a query."""
MOST_NAMED: Final = 1500
"""More would overflow a sensor's 16 KiB. The rest are dropped, and so are unreached."""
_POLLS: Final = (0, 4, 4, PATIENCE_PERIODS, PATIENCE_PERIODS)
"""By the child's standing."""
_WAVED_PATIENCE_PERIODS: Final = 5
"""A wave is not acknowledged, so the child may not know that it owes a reply."""


class Digest(Protocol):
    """What an aggregator makes of its values. The detector's is `Counts`; a baseline may bring its own."""

    most_forwarded: int
    most_planless: int

    def answer(self, queries: list[bytes], kept: Values, parts: list[list[bytes]]) -> list[bytes]:
        """For each query, the summary of `kept` and of the children's summaries."""


class Counts:
    def __init__(self, kinds: Kinds) -> None:
        self.most_forwarded, self.most_planless = MOST_FORWARDED, MOST_PLANLESS
        self._kinds = kinds

    def answer(self, queries: list[bytes], kept: Values, parts: list[list[bytes]]) -> list[bytes]:
        if not kept and len(parts) == 1:
            return parts[0]
        readings, summaries = self._kinds.readings(kept), []
        for row, query in enumerate(map(Query.decode, queries)):
            children = [decode_summary(query, part[row]) for part in parts]
            summaries.append(encode_summary(query, merge(query, [summarize(query, readings), *children])))
        return summaries


class Relay:
    __slots__ = (
        "calls",
        "current",
        "forgotten",
        "forwarded",
        "kept",
        "kinds",
        "link",
        "listed",
        "named",
        "plan",
        "reports",
    )

    def __init__(self, link: Link, kinds: Kinds) -> None:
        self.link, self.kinds = link, kinds
        self.plan: tuple[PlanId, bytes] | None = None
        self.named: Values = {}
        """To be passed on."""
        self.kept: Values = {}
        """Counted here, in every pass of this round."""
        self.forwarded: dict[int, Values] = {}
        """What each child has named in this round, which says where to send an errand."""
        self.forgotten: dict[int, set[int]] = {}
        """The sensors below each child that a call has taken out of its reports. Letters must find them."""
        self.reports: dict[int, Report | None] = {}
        """The aggregators among its children, with their latest reports; None for a new one."""
        self.listed: dict[int, Contributors] = {}
        """What each child listed last, in any round."""
        self.current: set[int] = set()
        """The children whose report it has, of the last pass that it began."""
        self.calls: list[Job] = []
        """The deliveries under way."""

    def open(self, own: Values) -> list[Feed]:
        """Begin a round. Returns the children to await."""
        self.named, self.kept, self.forwarded, self.reports = own, {}, {}, {}
        self.current.clear()
        self.forgotten.clear()
        base = self.link.origin
        return [
            Feed(node, child.port, base + child.slot, _POLLS[child.standing], child.aggregator)
            for node, child in self.link.route.children.items()
        ]

    def absorb_standing(self, feeds: list[Feed]) -> None:
        for feed in feeds:
            if reported := self._absorb(feed):
                self.learn_role(feed.node, bool(feed.tag & AGGREGATOR))
            self.judge(feed, reported)

    def learn_role(self, node: int, aggregator: bool) -> None:
        route = self.link.route
        child = route.children[node]
        if (
            child.aggregator
            and not aggregator
            and child.standing != Standing.PROVEN
            and child.slot > self.link.timeline.floor
        ):
            child.slot = self.link.timeline.child_slot(
                route.slot, child.port, True
            )  # Its appointment was lost.
        child.aggregator = aggregator

    def judge(self, feed: Feed, reported: bool) -> None:
        child = self.link.route.children[feed.node]
        if reported:
            child.standing = Standing.PROVEN
            return
        if child.standing != Standing.LAPSED:
            self.named |= self.kinds.silence_note(
                feed.node, self.link.node, child.aggregator and child.standing >= Standing.NEW
            )
        child.standing = child.standing if feed.heard else child.standing.after_silence()

    def after_sweeps(self, feeds: list[Feed]) -> list[Feed]:
        """The children that have a summary to send. One that no sweep heard is most likely gone."""
        start, children = self.link.origin + self.link.timeline.delay, self.link.route.children
        polls = {
            each: LONG_PATIENCE_PERIODS if each.heard else each.polls // 2 for each in feeds if each.long
        }
        return [
            Feed(each.node, each.port, start + children[each.node].slot, polls[each], True) for each in polls
        ]

    def absorb_answers(self, feeds: list[Feed]) -> None:
        self.reports = {}
        for feed in feeds:
            self._absorb(feed)

    def absorb_rescued(self, feeds: list[Feed]) -> bool:
        """Returns whether an aggregator that was cut off has joined below. Calls must now reach it."""
        grafts = [feed.node for feed in feeds if self._absorb(feed) and feed.tag & AGGREGATOR]
        self.reports |= dict.fromkeys(grafts)
        return bool(grafts)

    def _absorb(self, feed: Feed) -> bool:
        """Returns whether there is a report."""
        if feed.body is None:
            return False
        node, kinds = feed.node, self.kinds.count
        try:
            if not feed.tag:
                key, value = values.decode_own(node, feed.body, kinds)
                named = {key: value}
            elif feed.tag & AGGREGATOR and feed.tag & frames.PASS != RESCUE_PASS:
                report = Report.decode(feed.body, node, node * kinds, self.link.round, self.listed.get(node))
                self.reports[node], self.listed[node], named = report, report.contributors, report.named
                if child := self.link.route.children.get(node):
                    child.slot = report.slot
                self.current.add(node)
            else:
                named = values.decode(feed.body, node * kinds)
        except DecodeError:
            feed.body = None
            return False
        feed.body = b""
        self.add(node, named)
        return True

    def add(self, child: int, named: Values) -> None:
        self.forwarded[child] = self.forwarded[child] | named if child in self.forwarded else named
        if len(self.named) + len(named) <= MOST_NAMED or self.link.route.parent < 0:
            self.named.update(named)

    def keep(self) -> None:
        """Count the readings that it holds, from now on, instead of passing them on."""
        count, note = self.kinds.count, self.kinds.note
        self.kept = self.named
        self.named = {key: self.kept.pop(key) for key in list(self.kept) if key % count == note}

    def merged(self, queries: list[bytes] | None) -> tuple[Report, list[list[bytes]]]:
        """Its report, less the summaries, and the children's summaries that belong in it.

        Without `queries` it is of the standing pass, which only those that hold this node's plan can answer.
        A child's summary that does not fit is left out with its contributors, and the report says so.
        """
        kinds, plan = self.kinds, self.plan[0] if self.plan else None
        able = queries is not None or plan is not None
        kept = self.kept if able else {}
        sensors, blank = frozenset(kinds.sensors(kept)), frozenset(kinds.blanks(kept))
        marks = kinds.marks(kept)
        short, stale, parts = bool(self.kept) and not able, False, []
        reports = [report for report in self.reports.values() if report]
        for report in reports:
            short, stale = short or report.short, stale or report.stale or report.plan != plan
            theirs = report.contributors
            fits = (
                len(report.summaries) == len(queries) if queries is not None else able and report.plan == plan
            )
            if theirs.sensors and fits and sensors.isdisjoint(theirs.sensors):
                sensors, blank = theirs.sensors | sensors, theirs.blank | blank
                marks |= theirs.marks
                parts.append(report.summaries)
            elif theirs.sensors:
                short = True
        return Report(
            self.named,
            Contributors(sensors, blank, marks),
            [],
            plan,
            stale,
            short,
            self.span,
            self.link.route.slot,
        ), parts

    @property
    def span(self) -> int:
        return max(map(self._span, self.reports), default=0)

    def _span(self, node: int) -> int:
        """Through this child. One that has only just joined may have a whole spine below it."""
        report, timeline = self.reports[node], self.link.timeline
        return self._lead(node) + (report.span if report else timeline.top - timeline.floor)

    def _lead(self, node: int) -> int:
        route = self.link.route
        child = route.children.get(node)
        return self.link.timeline.lead(route.slot, child.slot, child.port) if child else 0

    def drop_summaries(self) -> None:
        """Its own report holds them now."""
        self.reports = {node: each and each._replace(summaries=[]) for node, each in self.reports.items()}

    def below(self, child: int) -> set[int]:
        report = self.reports.get(child)
        named = self.kinds.sensors(self.forwarded.get(child, {})).union(self.forgotten.get(child, ()))
        return named | report.contributors.sensors if report else named

    def pass_on(self, jobs: Jobs, tag: int, call: Call) -> list[Feed]:
        """Start delivering a call. Returns the children that will reply."""
        link, feeds = self.link, []
        for job in self.calls:
            jobs.stop(job)
        deliveries = []
        # Of two children with one beat the first gets it, so the branch that must reply soonest goes first.
        for node in sorted(self.reports, key=self._span, reverse=True):
            if (child := link.route.children.get(node)) is None:
                continue
            errands = errands_for(call.errands, self.below(node)) if call.errands else []
            own = call._replace(
                errands=errands, confirms=node in self.current, gateway=link.route.gateway, keeps=link.keeps
            )
            own = own._replace(forget=self._forget_below(node, call.forget), post=link.post)
            feed = None
            if call.purpose == Purpose.QUERY:
                own = own._replace(leads=(call.leads[0] + (self._lead(node) >> call.hurried), call.leads[0]))
                feed = Feed(
                    node, child.port, link.origin + call.start - own.leads[0], LONG_PATIENCE_PERIODS, True
                )
            elif call.purpose == Purpose.RESCUE:
                search = link.timeline.search(
                    link.origin, call.start, search_depth(call.errands, link.timeline)
                )
                if search_depth(errands, link.timeline):
                    feed = Feed(node, child.port, search.reply(child.slot), LONG_PATIENCE_PERIODS)
                else:
                    own = own._replace(
                        purpose=Purpose.HOLD, start=search.reply(link.timeline.top) - link.origin
                    )
            feeds += [feed] if feed else []
            parts = frames.parts(tag, own.encode(link.round))
            deliveries.append(downlink.Delivery(node, child.slot, parts, feed))
        self.calls = [jobs.start(downlink.deliver(link, deliveries))] if deliveries else []
        if call.purpose == Purpose.QUERY:
            self.current = set()
        return feeds

    def _forget_below(self, child: int, sensors: list[int]) -> list[int]:
        """Those of them that the child's branch may keep."""
        if not sensors:
            return sensors
        self.forgotten[child], report = self.below(child).intersection(sensors), self.reports[child]
        return sorted(self.forgotten[child]) if report and not report.short else sensors

    def brief(self, jobs: Jobs) -> None:
        """Send its plan to the aggregators among its children, which are gathering their first reports."""
        link = self.link
        if self.plan:
            call = Call(Purpose.FINAL, 0, [self.plan[1]], self.plan[0], gateway=link.route.gateway)
            parts = frames.parts(frames.BRIEFING, call.encode(link.round))
            children = [(node, child) for node, child in link.route.children.items() if child.aggregator]
            deliveries = [downlink.Delivery(node, child.slot, parts, None) for node, child in children]
            self.calls = [jobs.start(downlink.deliver(link, deliveries))] if deliveries else []

    def errands_below(self, errands: list[Errand]) -> dict[int, list[Errand]]:
        """For each forwarder among its children, those that it must hear."""
        found = (
            {
                node: errands_for(errands, self.below(node))
                for node in self.forwarded
                if node not in self.reports
            }
            if errands
            else {}
        )
        return {node: own for node, own in found.items() if own}

    def waved(self, window: int, errands: list[Errand]) -> list[Feed]:
        """The forwarders that will reply in a window, if they hear its wave."""
        link, feeds = self.link, []
        for node, own in self.errands_below(errands).items():
            if (depth := search_depth(own, link.timeline)) and (child := link.route.children.get(node)):
                cell = link.timeline.search(link.origin, window, depth).reply(child.slot)
                feeds.append(Feed(node, child.port, cell, _WAVED_PATIENCE_PERIODS))
        return feeds

    def forget(self, sensors: list[int]) -> None:
        unwanted = set(sensors)
        self.kept = {
            key: value for key, value in self.kept.items() if key // self.kinds.count not in unwanted
        }
