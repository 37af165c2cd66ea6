"""The medians that the stations have confirmed to a host. It sends them again if the log is restored.

Its gateways count them as handed on, so no sensor would. Keeping them here costs the radios nothing.
"""

import math
import time
from pathlib import Path
from typing import Final

from msgspec import structs

from oddspan.medians.rule import by_revision
from oddspan.medians.wired import GatewayMedians
from oddspan.protocol.medians import MedianBatch
from oddspan.protocol.messages import StationToGateway
from oddspan.site.history import History

_LOOK_S: Final = 1.0
"""A fast simulation has hundreds of replies in a second."""


class ConfirmedMedians:
    def __init__(self, folder: Path) -> None:
        self._kept = GatewayMedians(folder, is_for_any_log=False)
        self._confirmed: list[MedianBatch] = []
        self._looked_s = -math.inf

    def due(self) -> list[MedianBatch]:
        """To be sent now."""
        return self._kept.due()

    def close(self) -> None:
        if self._looked_s > -math.inf:
            self._kept.close()

    def hear(self, history: History, reply: StationToGateway, confirmed: list[MedianBatch]) -> None:
        """`confirmed` are the batches of the host's outbox for which that reply has receipts.

        Each revision's rows are kept apart, so that the loss of one revision holds back no others.
        """
        for batch in confirmed:
            self._confirmed += map(MedianBatch, by_revision(batch.rows).values())
        is_due = reply.archived or time.monotonic() >= self._looked_s + _LOOK_S
        if is_due and reply.leads and not reply.more:
            receipts = [*reply.archived, *(batch.digest for batch in self._confirmed)]
            self._kept.hear(history, structs.replace(reply, archived=receipts), self._confirmed)
            self._confirmed, self._looked_s = [], time.monotonic()
