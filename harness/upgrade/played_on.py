"""A release's backup, with further rounds that today's rules judge."""

import numpy as np
from msgspec.structs import replace

from harness.web.fake import Log, decide_exactly, save_findings
from oddspan.log.decision import Decision
from oddspan.log.reader import StoreReader
from oddspan.log.record import Note
from oddspan.log.values import values_of
from oddspan.site.load import load_site


def played_on(folder, struck, events):
    """Every reading stays as it was for 30 rounds, but that of the sensor that is `struck`.

    Returns the round, sensor and state of each rise after so many `events`, and the open alarms' states.
    """
    store, log = StoreReader(folder / "backup"), Log(load_site(folder / "site", need_readings=False))
    rounds, notes = store.rounds(0, 3000), store.notes(0, 1000)
    for record in sorted(
        [*notes, *rounds], key=lambda each: getattr(each, "rounds_before", None) or getattr(each, "round", 0)
    ):
        if isinstance(record, Note):
            log.save_note(record.body, record.id)
        else:
            log.save(Decision.decode(record.body))
    last, site = Decision.decode(rounds[-1].body), log.site
    steps = [values_of(last)[s].value if s in values_of(last) else np.nan for s in range(site.sensors)]
    steps[site.number(struck)] = 50_000
    for number in range(len(rounds), len(rounds) + 30):
        time_ms = last.time_ms + 30_000 * (number - last.round)
        log.save(replace(decide_exactly(site, number, steps), clock=last.clock, time_ms=time_ms))
    index = save_findings(log)
    rises = (each.event for each in index.events(events, 99) if each.event.change == "raised")
    states = {each.id: each.state for each in index.open_alarms()}
    return [(e.round, site.names[e.rise.sensors[0][0]], e.alarm.state) for e in rises], states
