"""The conversion gives what 91df9bd served, under the rules of every release.

The archive holds logs that the alarm tests of 91df9bd made: damage, loads, outages, revisions, actions and
leaps of time, in rounds of versions 1 to 5. They were picked to reach as many lines of the rules as could be.
"""

import msgspec

from harness.upgrade.archives import holds, unpack
from harness.upgrade.logs import Saved, answers
from harness.web.fake import indexed, save_findings


def test_every_archived_log_has_the_same_events_alarms_works_and_pins_once_it_is_converted(tmp_path):
    paths = sorted(unpack("logs.tar.xz", tmp_path).iterdir())
    assert len(paths) > 50
    for path in paths:
        saved = msgspec.msgpack.decode(path.read_bytes(), type=Saved)
        (log := saved.log()).note_start()
        save_findings(log)
        assert holds(answers(log, indexed(log)), saved.answers), path.name
