"""The promises about one round, checked by brute force with none of the product's arithmetic."""

import math
from fractions import Fraction

import numpy as np

from harness.log.stations import BrokenPromise
from oddspan.log.numbering import NOBODY_DECIDED
from oddspan.protocol.names import FIRST_CLOCK


def require(condition, complaint):
    if not condition:
        raise BrokenPromise(complaint)


def check_round(scenario, decision, first_round=0):
    """`first_round` is that of the first record."""
    try:
        _check_round(scenario, decision, first_round)
    except BrokenPromise as error:
        raise BrokenPromise(f"round {decision.round}, {decision.status}: {error}") from None


def _check_round(scenario, decision, first_round):
    require(decision.name == (FIRST_CLOCK, decision.round), "a host's tick is not its round's number")
    plan = scenario.script.plans[decision.revision]
    require(plan.round <= decision.round, f"revision {decision.revision} came early")
    unreached, blank = (_mask(plan, listed) for listed in (decision.unreached, decision.no_reading))
    roster = np.isin(np.arange(plan.sensors), [plan.numbers[sensor] for sensor in plan.roster])
    if decision.reason == NOBODY_DECIDED:
        unreached = roster  # The leader makes it without knowing the site.
    covered = roster & ~(unreached | blank)
    require(not (unreached & blank).any(), "a sensor is both unreached and without a reading")
    require(not (~roster & (unreached | blank)).any(), "a sensor is listed that is not in the roster")
    require(covered.sum() == decision.covered, "the lists of sensors do not add up to the roster")
    require((decision.reason is None) == (decision.status in ("complete", "partial")), "a misplaced reason")
    if decision.status == "refused":
        require(unreached[roster].all(), "a refusal covers sensors")
        require(not any(said.threshold or said.top for said in decision.channels), "a refusal has outliers")
        return
    if decision.status != "incomplete":
        require((decision.status == "partial") == unreached.any(), "the status does not fit the coverage")
    require(0 <= decision.decided_slot <= 100 * scenario.round_seconds, "decided after the deadline")
    readings = plan.steps(scenario.readings[decision.round - first_round])
    dark = np.flatnonzero(~scenario.faults.powered(decision.round))
    require(not (roster & ~unreached)[dark].any(), "a sensor was heard that had no power at second 0")
    require(
        (np.isnan(readings) & roster & ~unreached == blank).all(), "the sensors without a reading are others"
    )
    parts = zip(plan.channels.items(), decision.channels, decision.explanation.histograms, strict=True)
    for (channel, query), said, bands in parts:
        own = np.array(
            [plan.numbers[sensor] for sensor in plan.roster if plan.channel[sensor] == channel], np.int64
        )
        sensors = own[covered[own]]
        values, absent = readings[sensors].astype(np.int64), int(unreached[own].sum())
        _check_verdict(query, said, sensors, values, absent, whole=decision.status != "incomplete")
        _check_histogram(bands, values)


def _mask(plan, listed):
    mask, last = np.zeros(plan.sensors, bool), 0
    for start, stop in listed:
        require(last <= start < stop <= plan.sensors, "a list of sensors is out of order")
        mask[start:stop], last = True, stop
    return mask


def _check_verdict(query, said, sensors, values, absent, whole):
    k, threshold = query["k"], query["threshold"]
    threshold = threshold and math.ceil(threshold / Fraction(str(query["resolution"])))
    require(said.too_few == (len(values) <= k), "too_few is wrong")
    gaps = np.sort(abs(values[:, None] - values), axis=1)  # Column 0 is each reading's gap to itself.
    ranked = (
        [] if said.too_few else list(zip(sensors.tolist(), values.tolist(), gaps[:, k].tolist(), strict=True))
    )
    ranked.sort(key=lambda entry: -entry[2])  # Ties stay in roster order.
    beyond = [entry for entry in ranked if threshold is not None and entry[2] >= threshold]
    top = ranked[: query["top"] or 0]
    said_beyond, said_top = ([entry[:3] for entry in part] for part in (said.threshold, said.top))
    if not whole:
        beyond, top = [entry for entry in beyond if entry in said_beyond], top[: len(said_top)]
    require(said_beyond == beyond, f"the threshold outliers are wrong: {said_beyond} for {beyond}")
    require(said_top == top, f"the top is wrong: {said_top} for {top}")
    for entry in said.threshold:
        # At worst, every unreached sensor read the very same value.
        least = gaps[sensors.tolist().index(entry.sensor), max(0, k - absent)]
        require(least >= threshold or not entry.certain, f"an outlier is not as certain as claimed: {entry}")
        require(entry.certain or absent, f"an outlier is in doubt with nobody unreached: {entry}")


def _check_histogram(bands, values):
    """This sees a reading that was counted twice, or not at all, even where no verdict turns on it."""
    counts = [int(((band.low <= values) & (values <= band.high)).sum()) for band in bands]
    require(sum(counts) == len(values), "covered readings lie outside the histogram")
    for band, count in zip(bands, counts, strict=True):
        require(
            count == band.count or (band.at_least and count > band.count), f"miscounted: {count} in {band}"
        )
