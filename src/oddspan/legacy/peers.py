"""What all the revisions since an earlier one have done, taken together, to a sensor and its channel.

Small changes add up, and one that has been undone is none. A round under an older revision shows nothing
about a later one.
"""

from functools import lru_cache
from typing import Final, NamedTuple

from oddspan.legacy.outline import FEW
from oddspan.legacy.revised import RevisedTerms
from oddspan.site.model import Site


class ChannelChanges(NamedTuple):
    """Each says whether it holds for more than k sensors of a channel, which could be a crowd."""

    stayed: bool
    """And no fewer than went."""
    nudged: bool
    """New zeros have moved them by over half a threshold."""
    rezeroed: bool
    """By over a whole one."""
    came: bool
    went: bool
    nearly_all_stayed: bool = False
    """Too few have come, gone or been moved for the rest to be missing beside an only crowd."""


_UNKNOWN: Final = ChannelChanges(False, True, True, True, True)


def peers_since(revision: int, site: Site, sensor: int) -> ChannelChanges:
    if revision == site.revision:
        return ChannelChanges(True, False, False, False, False, True)
    if revision > site.revision:
        return _UNKNOWN
    return _peers(revision, site, int(site.channel_of[sensor]))


def is_unchanged_since(revision: int, site: Site, sensor: int) -> bool:
    """Whether it has the zero and the channel that it had."""
    return revision <= site.revision and sensor not in _terms(revision, site).moved


@lru_cache(16)
def _terms(revision: int, site: Site) -> RevisedTerms:
    return RevisedTerms(site.lineage()[revision], site)


@lru_cache(1024)
def _peers(revision: int, site: Site, index: int) -> ChannelChanges:
    channel = site.channels[index]
    heir = next((each for each in _terms(revision, site).successions if each.after is channel), None)
    if heir is None:
        return _UNKNOWN
    displaced = sum(stop - start for start, stop in heir.displaced)
    stayed, went = heir.stayed + heir.rezeroed - heir.far, heir.changed - displaced
    counts = stayed * (stayed >= went), heir.rezeroed, heir.far, displaced - heir.rezeroed, went
    peers = ChannelChanges(*(count > channel.k for count in counts))
    return peers._replace(nearly_all_stayed=heir.changed <= FEW * heir.stayed)
