"""The few lines with which `oddspan run` ends."""

from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Final

import numpy as np

from oddspan.alarms.stretches import common
from oddspan.log.decision import Decision, count_of, members
from oddspan.protocol.life import LEAST_YEARS, TOO_EARLY, cautious_uc, hopeful_uc, is_too_short, life_words
from oddspan.sim.outputs import MeterTotals, RadioRow
from oddspan.site.alarming import warning_lines
from oddspan.site.history import History
from oddspan.site.model import Site

NAMED: Final = 3


def summarize(
    history: History,
    decisions: Iterable[Decision],
    radio: Sequence[RadioRow] = (),
    meters: MeterTotals | None = None,
) -> str:
    """`radio` and `meters` leave out the warm-up. A backtest has neither."""
    site = history.site
    statuses: Counter[str] = Counter()
    fed: Counter[str] = Counter()
    flagged: Counter[int] = Counter()
    ranked: Counter[int] = Counter()
    played = set[int]()
    beyond: Counter[int] = Counter()
    covered = unreached = readings = 0
    for decision in decisions:
        (fed if decision.fed else statuses)[decision.status] += 1
        played.add(decision.revision)
        measuring = history.sites[decision.revision].side(decision.fed).measuring
        readings += count_of(measuring)
        covered += decision.covered
        unreached += count_of(common(decision.unreached, measuring))
        for channel in decision.channels:
            flagged.update(outlier.sensor for outlier in channel.threshold)
            ranked.update(outlier.sensor for outlier in channel.top[:1])
            beyond.update({sensor for breach in channel.beyond for sensor in members(breach.sensors)})

    def most_often(counts: Counter[int]) -> str:
        return ", ".join(f"{site.names[sensor]} ({count:,})" for sensor, count in counts.most_common(NAMED))

    rows = {
        "Rounds": ", ".join(f"{count:,} {status}" for status, count in statuses.most_common()),
        "Coverage": f"{covered:,} of {readings:,} readings; {unreached:,} unreached",
    }
    if site.fed:
        rows["Fed rounds"] = ", ".join(f"{count:,} {status}" for status, count in fed.most_common()) or (
            "none, as "
            + ("only the mesh is played; see `run --no-radio`" if radio else "the readings lack them")
        )
    if any(channel.threshold_steps is not None for channel in site.channels):
        rows["Outliers"] = f"{flagged.total():,} beyond the threshold"
        if flagged:
            rows["Outliers"] += f", from {len(flagged):,} of the sensors; most often {most_often(flagged)}"
    if any(channel.limits for channel in site.channels):
        rows["Limits"] = f"{beyond.total():,} readings beyond one"
        if beyond:
            rows["Limits"] += f", from {len(beyond):,} of the sensors; most often {most_often(beyond)}"
    if ranked:
        rows["Ranked first"] = most_often(ranked)
    rows["Radio"] = _radio(radio) if radio else "not simulated: every sensor is taken to be heard"
    rows |= _batteries(site, meters) if meters else {}
    lines = (f"  {label:<13}{text}" for label, text in rows.items())
    return "\n".join([site.name, *lines, *warning_lines(history.sites[number] for number in sorted(played))])


def _radio(radio: Sequence[RadioRow]) -> str:
    air_bytes, raw_bytes = sum(row.air_bytes for row in radio), sum(row.raw_bytes for row in radio)
    share = f"{air_bytes / raw_bytes:.1%} of raw collection, " if raw_bytes else ""
    return f"{share}{air_bytes / len(radio):,.0f} bytes a round from round {radio[0].round} on"


def _batteries(site: Site, meters: MeterTotals) -> dict[str, str]:
    loads, basis, battery = meters.loads, meters.basis, site.battery
    if meters.empty:  # Their means take in rounds in which they drew nothing, and so give too long a life.
        return {"Battery": f"{meters.empty:,} ran out within these {len(meters.airtime):,} rounds"}
    if not len(loads.sensor):
        return {}
    metered_uc = meters.total_uc / meters.rounds
    worn_uc, batteries = metered_uc / site.batteries(meters.sensors), site.batteries(loads.sensor)
    drawn_uc = dict(zip(meters.sensors.tolist(), worn_uc.tolist(), strict=True))
    for sensor, charge_uc in zip(loads.sensor.tolist(), cautious_uc(loads, basis) / batteries, strict=True):
        drawn_uc[sensor] = max(drawn_uc[sensor], charge_uc)
    worst, busiest = max(drawn_uc, key=drawn_uc.__getitem__), metered_uc.argmax()
    lives = {
        "Battery": (
            f"{life_words(drawn_uc[worst], site)} for the worst-off sensor,"
            f" {site.names[worst]}, at its rate so far;"
            f" {life_words(float(np.median(worn_uc)) or drawn_uc[worst], site)} for the median"
        )
    }
    if is_too_short((hopeful_uc(loads, basis) / batteries).max(), site):
        lives["Needed"] = f"{LEAST_YEARS} years, which will not be reached"
    elif is_too_short(drawn_uc[worst], site) and basis.own_weight < 1:
        lives["Needed"] = f"{LEAST_YEARS} years: {TOO_EARLY}"
    cell = f"{battery.capacity_mah:,g} mAh and {battery.sleep_ua:g} µA of sleep"
    cell += f"; {len(site.own_mah):,} have a battery of their own, or mains" * bool(site.own_mah)
    most = f"{metered_uc[busiest]:,.0f} µC a round by {site.names[meters.sensors[busiest]]}"
    return lives | {
        "Rests on": f"{basis.rounds:,} rounds, {cell}",
        "Drawn most": f"{most}, with one-off costs",
    }
