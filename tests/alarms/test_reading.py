"""Reading the log a batch at a time."""

from types import SimpleNamespace

import pytest

from oddspan.alarms.reading import first_notes


@pytest.mark.parametrize(("note_bytes", "count"), [(100, 2048), (100_000, 64)])
def test_a_batch_of_notes_is_bounded_by_its_bytes_too(note_bytes, count):
    notes = [
        SimpleNamespace(number=number, body=body) for body in [bytes(note_bytes)] for number in range(5000)
    ]
    log = SimpleNamespace(notes=lambda first, limit: notes[first : first + limit])
    assert [each.number for each in first_notes(log, range(7, 5000), 2048)] == [*range(7, 7 + count)]
