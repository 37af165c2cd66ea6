"""Handing the time down in a long round: along the trunk, and then through the clusters, parents first."""

from oddspan.mesh.mac.hopping import frequency
from oddspan.mesh.mac.link import Link
from oddspan.mesh.routes import Route
from oddspan.protocol.radio import SEND, Steps


def keep_time(link: Link, route: Route) -> Steps[None]:
    """A family's turn comes as long before the wave's end as its confirmation after the round's start.

    A relay has a seat too, and takes that one's tick if it has missed the trunk's.
    """
    timetable, role, seat = link.timetable, route.role, route.seat
    for start in timetable.ticks:
        end = min(start + timetable.trunk_end, timetable.round_slots - 2)
        turns = {end - family.confirmation(0): link.node for family in route.families}
        if role and role.children:
            turns[start + role.lead] = link.node
        if role and role.lead:
            turns[start + role.lead - role.gap] = role.parent
        if seat:
            turns.setdefault(end - seat.family.confirmation(0), seat.parent)
        has_time = False
        for slot, sender in sorted(each for each in turns.items() if each[0] <= end):
            if sender == link.node:
                yield from link.broadcast(slot, b"")
                yield from link.listen(sender, (slot + 1,))
            elif not has_time and slot >= link.now and (has_time := (yield from _hear(link, sender, slot))):
                yield from link.take_time()


def _hear(link: Link, sender: int, slot: int) -> Steps[bool]:
    """One that misses a tick asks for an acknowledgement, as its clock may not outlast a second miss."""
    if (frame := (yield from link.listen(sender, (slot,)))) and frame[1] == sender:
        return True
    at, link.now = link.base + slot + 1, slot + 2
    return bool((yield SEND, at, frequency(sender, at), sender, b"", True))
