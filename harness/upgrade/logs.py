"""Small logs in one file each, with what 91df9bd served of them. This also runs on that release."""

import msgspec

from harness.web.fake import FakeBackend, Log
from oddspan.api.times import Times
from oddspan.history.views import AlarmViews
from oddspan.site.history import SiteRevision
from oddspan.site.load import open_files


class Saved(msgspec.Struct):
    revisions: list[SiteRevision]
    rounds: list[bytes]
    notes: list[tuple[int, str, bytes]]
    """The rounds before each, its id and its body."""
    answers: dict = {}

    def log(self):
        log, notes = Log(open_files(self.revisions[0].files)), list(self.notes)
        for revision in self.revisions[1:]:
            log.history = log.history.then(revision)
        for body in (*self.rounds, None):
            while notes and notes[0][0] == log.tip.rounds:
                _, note_id, note = notes.pop(0)
                log.save_note(note, note_id)
            if body:
                log._append(log.entries, log.tip.next_round(body))
        return log


def answers(log, index):
    times = Times(FakeBackend(log), lambda: log.tip.rounds)
    views = AlarmViews(log.site, times, lambda: log.history)
    served = {
        "events": [views.event(each) for each in index.events(0, 10**6)],
        "alarms": [views.alarm(each) for each in index.listed(None, 0, 10**6)],
        "works": views.works(index, index.works(0, 1000), None),
        "pins": list(index.pins()),
        "batteries": views.batteries(index),
        "ended": [[*index.ended_by(each.number)] for each in log.history.revisions],
    }
    return msgspec.json.decode(msgspec.json.encode(served))
