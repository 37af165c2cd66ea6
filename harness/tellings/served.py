"""What a station serves and pages in a telling, in the shape of `expected.py`."""

from collections import Counter
from datetime import UTC, datetime

from harness.tellings.truth import START_S, TILTS
from oddspan import Results
from oddspan.report.facts import gather
from oddspan.report.page import report

ABOUT_READINGS = "outlier", "limit", "drift"


class Served:
    """It leaves out the sensors that are no part of the truth."""

    def __init__(self, telling):
        self._telling, self._truth = telling, telling.truth
        self._results, self._deliveries = Results(telling.stage.url), telling.stage.hook.accepted
        self._paged = set()
        """The rises that an earlier visit has seen, as a delivery may come twice."""

    def _round(self, when):
        time_s = (datetime.fromisoformat(when) if isinstance(when, str) else when).timestamp()
        round = (time_s - START_S) / self._truth.round_s
        return int(round) if round.is_integer() else round

    def _own(self, names):
        return [each for each in names if each in self._truth.values]

    def _subjects(self, kind, names):
        return {(kind, "cables" if kind == "limit" else sensor) for sensor in self._own(names)}

    def _rises(self):
        changes = (change for delivery in [*self._deliveries] for change in delivery["changes"])
        return {
            (x["alarm"], x["kind"], tuple(x["sensors"]["names"]), x["time"], x["severity"], x["round"])
            for x in changes
            if x["change"] == "raised" and not x["shelved"]
        }

    def at_visit(self):
        rises = [each[1:] for each in self._rises() - self._paged]
        active = [each for each in self._results.alarms() if each.kind in ABOUT_READINGS and not each.cleared]
        over = {
            (each.kind, sensor, each.back)
            for each in active
            if each.resettable and each.kind != "drift"
            for sensor in self._own(each.sensors.names)
        }
        pages = {
            subject
            for kind, names, *_ in rises
            if kind in ABOUT_READINGS
            for subject in self._subjects(kind, names)
        }
        return {
            "alarms": _once(
                (each.kind, sensor) for each in active for sensor in self._own(each.sensors.names)
            ),
            "alarms' times": {
                (each.kind, sensor, self._round(each.raised))
                for each in active
                if each.kind != "limit"
                for sensor in self._own(each.sensors.names)
            },
            "alarms that are over": {each[:2] for each in over},
            "answers on what is back": over,
            "pages": pages,
            "pages for a sensor's own drift": {each for each in pages if each[0] == "drift"},
            "absences": {
                (sensor,)
                for kind, names, *_ in rises
                if kind in ("unreached", "no_reading")
                for sensor in self._own(names)
                if sensor not in TILTS
            },
            "rises": {
                (kind, sensor, self._round(time), severity if kind in ABOUT_READINGS else None)
                for kind, names, time, severity, _ in rises
                for sensor in self._own(names)
            },
        }

    def end_visit(self):
        self._paged = self._rises()

    def at_end(self, periods):
        truth, results, shift = self._truth, self._results, self._telling.zero_shift
        values = (
            (x, self._round(each.time), each.value) for x in truth.sensors for each in results.values(x)
        )
        last_block = {"end": self._time(truth.rounds - truth.block_rounds - 1)}
        medians, gaps = (results.archive(truth.sensors, form=form, **last_block) for form in ("long", "gaps"))
        followed = Counter(each["time"] for each in self._telling.followed)
        reports = {period: self._report(period) for period in periods}
        return {
            "values": _once((sensor, round, value + shift(round)) for sensor, round, value in values),
            "values served twice": {(self._round(time),) for time, count in followed.items() if count > 1},
            "medians": _once((sensor, self._round(time), *rest) for sensor, time, *rest in medians.rows()),
            "gaps": _once((sensor, self._round(time), reason) for sensor, time, reason in gaps.rows()),
            "exceedances": _once(map(self._exceedance, results.exceedances())),
            "report's alarms": {
                (period, *subject)
                for period, facts in reports.items()
                for case in facts.cases
                if case.about_readings
                for rise in case.rises
                for subject in self._subjects(rise.kind, rise.sensors.names)
            },
            "report's availability": {
                (period, round(facts.sides[-1].service.whole.available, 3))
                for period, facts in reports.items()
            },
            "report's exceedances": {(period, len(facts.exceedances)) for period, facts in reports.items()},
        }

    def _exceedance(self, of):
        peak = of.peak and of.peak.value + self._telling.zero_shift(self._round(of.peak.time))
        return self._round(of.time), self._round(of.last_time), of.limit, tuple(sorted(of.members)), peak

    def _time(self, round):
        return datetime.fromtimestamp(self._truth.time_s(round), UTC)

    def _report(self, period):
        """It ends after a visit's actions, and before the next round."""
        ends = self._time(period.start), self._time(period.stop - 0.5)
        if period.stop == self._truth.rounds:
            assert "</html>" in report(self._results, *ends)
        return gather(self._results, *ends)


def _once(rows):
    """A row that is served several times has their number too."""
    return {row if count == 1 else (*row, f"{count} times") for row, count in Counter(rows).items()}
