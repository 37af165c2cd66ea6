"""A parent's calls to the aggregators among its children, one radio step at a time."""

import pytest

from oddspan.mesh.collect.messages import NOBODY, Call, Purpose, Report
from oddspan.mesh.collect.relay import Relay
from oddspan.mesh.collect.values import Kinds
from oddspan.mesh.mac import downlink, frames
from oddspan.mesh.mac.jobs import Jobs
from oddspan.mesh.mac.link import Child, Link, Route
from oddspan.mesh.radio import LISTEN, TAKE_TIME
from oddspan.mesh.settings import Settings
from oddspan.mesh.timeline import Timeline
from oddspan.site.survey import Extent

PARENT, ELDER, YOUNGER, SLOT = 0, 1, 2, 100


def link_of(node, parent, children=()):
    route = Route(0, parent, 0, SLOT, 1, children={child: Child(child, SLOT, True) for child in children})
    link = Link(node, route, Timeline.of(Settings("detector", 3000, 1, 3), Extent(5, 8, 8, 8)))
    link.enter(0)
    return link


@pytest.fixture
def relay():
    """It has the reports of two children, who share a beat."""
    relay = Relay(link_of(PARENT, -1, [ELDER, YOUNGER]), Kinds(1))
    feeds = relay.open({})
    for feed in feeds:
        report = Report({}, NOBODY, [], None, False, False, SLOT, SLOT)
        feed.tag = frames.REPORT | frames.AGGREGATOR
        feed.body = report.encode(feed.node, feed.node * relay.kinds.count, 0, None)
    relay.absorb_standing(feeds)
    return relay


def sent(relay, call, deaf=()):
    """Each frame's destination and call."""
    jobs, found = Jobs(), []
    relay.pass_on(jobs, frames.CALL | 1, call)
    steps, acknowledged = jobs.run(relay.link), None
    while True:
        try:
            _, _, _, to, payload, _ = steps.send(acknowledged)
        except StopIteration:
            return found
        found.append((to, Call.decode(frames.Assembly().add(payload), 0)))
        acknowledged = to not in deaf


def test_a_call_confirms_a_report_only_if_no_later_pass_has_been_left_unfinished(relay):
    assert {call.confirms for _, call in sent(relay, Call(Purpose.QUERY))} == {True}
    assert {call.confirms for _, call in sent(relay, Call(Purpose.FINAL))} == {False}


def test_a_child_that_never_acknowledges_keeps_its_sibling_from_one_beat_only(relay):
    (first, _), (second, _) = sent(relay, Call(Purpose.FINAL))
    order = [to for to, _ in sent(relay, Call(Purpose.FINAL), deaf=[first])]
    assert order[:3] == [first, first, second]


@pytest.mark.parametrize(("to", "next_step"), [(YOUNGER, TAKE_TIME), (ELDER, LISTEN)])
def test_a_child_takes_its_own_call_and_not_its_siblings(to, next_step):
    steps = downlink.receive(link_of(YOUNGER, PARENT), 0, 0)
    (payload,) = frames.parts(frames.CALL | 1, Call(Purpose.FINAL).encode(0))
    assert steps.send((next(steps)[1], PARENT, to, payload))[0] == next_step
