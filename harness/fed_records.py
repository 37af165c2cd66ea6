"""A made-up record of the promise check's fed side, and ways to doctor it."""

from datetime import UTC, datetime

import numpy as np

from harness.promises import pier
from harness.promises.fed import FedSide, FedTruth
from harness.promises.history import History
from harness.promises.truth import kth_gaps
from harness.sites import write_site

RECORDS, SLACK_FROM, SILENT = 100, 40, range(60, 75)
"""H1 goes slack, and H24 takes no record for a while."""
BEGAN_S = 1000 * pier.BLOCK_S


def stamp(record):
    return datetime.fromtimestamp(BEGAN_S + record * pier.STEP_S, UTC).isoformat()


def values(record):
    own = {name: 590 + n + 300 * (n == 0 and record >= SLACK_FROM) for n, name in enumerate(pier.HANGERS)}
    return {name: value for name, value in own.items() if name != "H24" or record not in SILENT}


def fed_round(record):
    own = values(record)
    gaps = dict(zip(own, kth_gaps(np.array([*own.values()], float), 3).tolist(), strict=True))
    ranked = [
        {"sensor": x, "value": own[x], "distance": gaps[x]} for x in sorted(own, key=lambda x: -gaps[x])
    ]
    apart = [each | {"certain": True} for each in ranked if each["distance"] >= 50]
    unreached = [name for name in pier.HANGERS if name not in own]
    return {
        **{"round": record, "time": stamp(record), "fed": True, "revision": 0, "reason": None},
        **{"status": "partial" if unreached else "complete", "decided_after_s": 0.0},
        **{"covered": len(own), "unreached": unreached, "no_reading": []},
        "channels": {"pier": {"too_few": False, "threshold": apart, "top": ranked[:2]}},
    }


def fed_truth(folder):
    pier.add_to(write_site(folder, [[1, 2, 3, 4]], [(0, 4)]).folder)
    lines = (f"{stamp(n)},{name},{value}\n" for n in range(RECORDS) for name, value in values(n).items())
    (folder / pier.FILE).write_text("time,sensor,value\n" + "".join(lines))
    return FedTruth(folder)


class FedRun:
    """Each round is served a second after its time, while the mesh stands still and pages."""

    def __init__(self, truth):
        self.truth, self.rounds = truth, {record: fed_round(record) for record in range(RECORDS)}
        self.delays_s = dict.fromkeys(self.rounds, 1)
        silent = {"ranges": [[truth.number["H24"], truth.number["H24"] + 1]]}
        self.events = [
            {
                "change": "raised",
                "alarm": "outlier",
                "time": stamp(SLACK_FROM + 2),
                "reading": {"sensor": "H1"},
            },
            {"change": "raised", "alarm": "unreached", "time": stamp(SILENT[9]), "sensors": silent},
            {"change": "cleared", "alarm": "unreached", "time": stamp(SILENT.stop + 9)},
        ]
        self.notices = [(60, "not_saving", "saving-a-0"), (110, "saving_again", "saving-a-0")]
        self.medians = {
            name: np.median([value for n in self.rounds if (value := values(n).get(name))])
            for name in pier.HANGERS
        }

    def broken(self):
        record = [{"kind": "start", "t": BEGAN_S, "stations": 1}, {"kind": "stop", "t": BEGAN_S + 300}]
        for number, round in self.rounds.items():
            served_s = BEGAN_S + number * pier.STEP_S + self.delays_s[number]
            record.append({"kind": "body", "t": 0, "hash": number, "body": round})
            record.append(
                {"kind": "fed", "t": served_s, "station": 0, "audit": True, "rounds": [(0, number)]}
            )
        events = [each | {"number": n, "fed": True, "late": False} for n, each in enumerate(self.events)]
        rows = [{"sensor": name, "value": value, "time": stamp(0)} for name, value in self.medians.items()]
        record += [
            {"kind": "events", "t": 0, "events": events},
            {"kind": "archive", "t": 0, "station": 0, "rows": rows},
        ]
        for at_s, change, alarm in self.notices:
            body = {"changes": [{"kind": "saving", "change": change, "alarm": alarm}]}
            record.append({"kind": "delivery", "t": BEGAN_S + at_s, "body": body})
        fault = {
            "what": "hosts",
            "stations": [],
            "stands_still": "mesh",
            "start": BEGAN_S + 40,
            "end": BEGAN_S + 100,
        }
        return {promise for promise, _ in FedSide(History(record), self.truth, [fault]).breaches()}


DOCTORED_FED = {
    "a record is never judged": ("fed", lambda run: run.rounds.pop(5)),
    "a fed round waits for the mesh": ("sides", lambda run: run.delays_s.update({30: 45})),
    "the sound side pages": ("sides", lambda run: run.notices.append((70, "not_saving", "saving-a-fed"))),
    "a standstill's end is not told": ("sides", lambda run: run.notices.pop()),
    "a median is wrong": ("archive", lambda run: run.medians.update(H2=592)),
    "damage raises no alarm": ("alarms", lambda run: run.events.pop(0)),
    "an alarm rises a round late": ("alarms", lambda run: run.events[0].update(time=stamp(SLACK_FROM + 3))),
    "an absence rises early": ("alarms", lambda run: run.events[1].update(time=stamp(SILENT[8]))),
    "an absence never ends": ("alarms", lambda run: run.events.pop()),
    "a distance is wrong": (
        "exact",
        lambda run: run.rounds[5]["channels"]["pier"]["top"][0].update(distance=9),
    ),
}
