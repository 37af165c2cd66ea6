"""What a round costs a sensor, and the air, as a function of its place in the tree.

A sensor's charge is its idle charge, plus its side of its own link, plus the parent's side of each child's
link. A link's cost depends only on its role, the number of sensors below it and its loss.
"""

from dataclasses import dataclass

from oddspan.mesh import radio
from oddspan.mesh.cells import ATTENTIVE_SLOTS, BELLS
from oddspan.mesh.route import PERIOD_SLOTS, RETRY_PERIODS

Cost = tuple[float, float, float]
"""A link's µC at the child, µC at the parent, and air bytes."""

FRAME_PAYLOAD = 108
VALUE_BYTES = 1.15
RELAY_VALUE_UC = VALUE_BYTES * (radio.SEND_BYTE_UC + radio.RECEIVE_BYTE_UC)
REPORT_HEADER_BYTES = 0.5
OVERHEARD_BYTES = 20
"""A typical first frame of a twig's parent."""
RESCUE_BYTES = 600
"""Fetching a report that every poll missed."""
TWIG_UC = (
    (RETRY_PERIODS + BELLS) * radio.IDLE_LISTEN_UC
    + radio.RECEIVE_UC
    + OVERHEARD_BYTES * radio.RECEIVE_BYTE_UC
)
UNCONFIRMED_UC = ATTENTIVE_SLOTS / PERIOD_SLOTS * radio.IDLE_LISTEN_UC
"""A twig that misses its parent's frame stays attentive."""

# The trunk's figures are fitted to the simulator's meters.
LIMB_UC = 72
"""A pass, at the child: hearing the receipt and the call."""
STEM_UC = 66
"""A pass, at the parent: sending them."""
LIMB_AIR_BYTES = 95
QUERY_UC = 35
QUERY_AIR_BYTES = 120
"""More at either end, and on air, for each pass after the first, whose call carries queries."""
LONG_REPLY_UC = 27
"""More at either end for each further frame of a reply: polls, and waiting for a child that is late."""
SUMMARY_BASE_BYTES = 25
SUMMARY_ROOT_BYTES = 5
"""A steady summary of n sensors takes about the base plus this times the square root of n."""


def twig_link(size: float, loss: float) -> Cost:
    payload = REPORT_HEADER_BYTES + VALUE_BYTES * size
    frames = 1 + payload // FRAME_PAYLOAD
    through = 1 - loss
    sends = 1 / through
    polls = frames * loss * sends * sends
    missed = loss * (1 - through * through) ** RETRY_PERIODS * sends
    return (
        TWIG_UC + (frames * radio.SEND_UC + payload * radio.SEND_BYTE_UC) * sends + loss * UNCONFIRMED_UC,
        frames * radio.RECEIVE_UC
        + payload * radio.RECEIVE_BYTE_UC
        + polls * (radio.SEND_UC + radio.IDLE_LISTEN_UC)
        + missed * STEM_UC,
        (frames * radio.FRAME_BYTES + payload) * sends + polls * radio.ACK_BYTES + missed * RESCUE_BYTES,
    )


def steady_summary_bytes(size: float) -> float:
    return float(SUMMARY_BASE_BYTES + SUMMARY_ROOT_BYTES * size**0.5)


@dataclass(frozen=True)
class Traffic:
    """How busy the trunk is. The data decides it, so the gateway learns it as rounds pass."""

    passes: float = 1.0
    bulk: float = 1.0
    """A round's summary bytes over those of a steady round."""

    def limb_link(self, size: float, loss: float) -> Cost:
        passes = self.passes
        payload = self.bulk * (SUMMARY_BASE_BYTES + SUMMARY_ROOT_BYTES * size**0.5)
        frames = max(passes, payload / FRAME_PAYLOAD + passes / 2)
        sends = 1 / (1 - loss)
        etx = sends * sends
        extra_uc = (passes - 1) * QUERY_UC + (frames - passes) * LONG_REPLY_UC * sends
        return (
            (frames * radio.SEND_UC + payload * radio.SEND_BYTE_UC) * sends
            + passes * LIMB_UC * etx
            + extra_uc,
            frames * radio.RECEIVE_UC * sends
            + payload * radio.RECEIVE_BYTE_UC
            + passes * STEM_UC * etx
            + extra_uc,
            (frames * radio.FRAME_BYTES + payload) * sends
            + (passes * LIMB_AIR_BYTES + (passes - 1) * QUERY_AIR_BYTES) * etx,
        )


def idle_uc(round_slots: int) -> float:
    return radio.SLEEP_UC_PER_SECOND * round_slots / radio.SLOTS_PER_SECOND
