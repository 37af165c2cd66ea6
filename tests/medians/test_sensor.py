"""What a sensor makes of its readings, and what it sends."""

from contextlib import suppress
from statistics import median

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from oddspan.errors import DecodeError
from oddspan.medians.rule import MOST_STEPS
from oddspan.mesh.downlink import Heading
from oddspan.mesh.median_notes import DailyTurns, MedianRun, SensorMedian, order_for
from oddspan.mesh.medians import MedianFlash, MedianKeeper, OpenBlock
from oddspan.mesh.memory import HISTORY_BYTES
from oddspan.mesh.recorder import Recorder
from oddspan.mesh.updates import Update
from oddspan.protocol.medians import MedianGap, RoundBlocks
from oddspan.protocol.recorded import Archive

NAN = float("nan")


class Rig:
    def __init__(self, block_rounds=480):
        self.block_rounds, self.flash = block_rounds, MedianFlash(1)
        self.reboot()

    def reboot(self):
        self.flash = msgspec.msgpack.decode(msgspec.msgpack.encode(self.flash), type=MedianFlash)
        self.keeper = MedianKeeper(self.flash, 1_440_000 // self.block_rounds)

    def take(self, first, values, celsius=20.0):
        """Returns the most bytes that it has held."""
        peak = 0
        for number, (value, warmth) in enumerate(np.broadcast(values, celsius), first):
            blocks = RoundBlocks(number, *((number + step) // self.block_rounds for step in (-1, 0, 1)))
            self.keeper.take(float(value), float(warmth), blocks, None)
            peak = max(peak, self.keeper.size)
        return peak

    @property
    def found(self):
        return {each.block: each.gap.name if each.gap else each.value / 2 for each in self.flash.medians}

    def answer(self, after):
        assert self.keeper.order([5, order_for(after)]) == [5]
        return MedianRun.decode(self.keeper.note(0, 1))


@pytest.mark.parametrize("stop", [3, 129, 300, 478])
@pytest.mark.parametrize(
    ("back", "change", "is_whole"), [(0, 0, True), (1, 0, True), (1, 9, False), (2, 0, False), (-1, 0, False)]
)
def test_a_saved_open_block_goes_on_only_if_no_reading_is_lost_or_changed(stop, back, change, is_whole):
    rig, values = Rig(), np.random.default_rng(stop).normal(0, 300, 960).round()
    rig.take(0, values[: 480 + stop])
    saved = msgspec.msgpack.decode(msgspec.msgpack.encode(rig.keeper.dump()), type=OpenBlock)
    rig.reboot()
    rig.keeper.load(saved)
    first = 480 + stop - back
    rig.take(first, [*(values[first:] + change), 0])
    assert rig.found[1] == (median(values[480:]) if is_whole else "NO_CLOCK")


@pytest.mark.parametrize(("seconds", "scatter"), [(1, 40), (10, 100), (30, 300), (120, 10**6)])
def test_exact_medians_and_the_history_fit_their_room_together(seconds, scatter):
    rounds, rng = 14400 // seconds, np.random.default_rng(seconds)
    values, celsius = rng.normal(10**5, scatter, rounds).round(), np.linspace(9, 13, rounds).round(2)
    rig, recorder = Rig(rounds), Recorder(100 * seconds, Archive(168, "H", bytes(2 * 169)))
    rig.flash.medians += [SensorMedian(block, 0) for block in range(-50, 0)][-43:]
    assert rig.take(0, values, celsius) + recorder.size <= HISTORY_BYTES + 700 * (seconds < 30)
    assert rig.found[0] == median(values)
    assert rig.flash.medians[-1].celsius / 200 == pytest.approx(median(celsius))


@pytest.mark.parametrize("offset", [0, 10**12])
def test_any_32_bit_readings_of_a_usual_round_have_their_median(offset):
    values = np.random.default_rng(0).integers(-(2**31), 2**31, 480) + offset
    (rig := Rig()).take(0, values)
    assert rig.found == {0: median(values.tolist())}


def test_readings_that_do_not_fit_give_a_gap_and_no_estimate():
    rig = Rig(14400)
    assert rig.take(0, np.random.default_rng(0).integers(0, 2**31, 14400)) < HISTORY_BYTES
    rig.take(14400, [7] * 14400)
    assert rig.found == {0: "NO_ROOM", 1: 7}


def test_a_median_leaves_out_rounds_without_a_reading_and_their_temperatures():
    (rig := Rig(4)).take(
        0, [1, NAN, 2, np.inf, *[NAN] * 4, 5, 5, 5, 5], [10, 30, 11, 30, *[9] * 4, *[NAN] * 4]
    )
    assert rig.found == {0: 1.5, 1: "NO_READING", 2: 5}
    assert [each.celsius for each in rig.flash.medians] == [2100, None, None]


@pytest.mark.parametrize(
    ("stop", "back", "found"),
    [
        (12, 13, {0: 3, 1: "RESTARTED", 2: 9, 3: 9}),
        (12, 12, {0: 3, 1: "RESTARTED", 2: 9, 3: 9}),
        (19, 20, {0: 3, 1: "RESTARTED", 2: 9, 3: 9}),
        (10, 10, {0: 3, 1: 9, 2: 9, 3: 9}),
        (12, 25, {0: 3, 2: "RESTARTED", 3: 9}),
        (5, 25, {0: "RESTARTED", 2: "RESTARTED", 3: 9}),
        (22, 18, {0: 3, 1: 3, 2: 9, 3: 9}),
    ],
)
def test_a_reboot_costs_just_the_blocks_of_which_it_lacks_a_round(stop, back, found):
    (rig := Rig(10)).take(0, [3] * stop)
    rig.reboot()
    rig.take(back, [9] * (40 - back))
    assert rig.found == found


def test_a_round_without_the_clock_costs_its_block():
    (rig := Rig(10)).take(0, [3] * 14)
    rig.take(15, [3] * 15)
    assert rig.found == {0: 3, 1: "NO_CLOCK", 2: 3}


def test_a_pause_between_two_rounds_costs_no_block():
    (rig := Rig(10)).take(0, [3] * 4)
    rig.keeper.take(9, 20, RoundBlocks(4, 1, 2, 3), None)
    assert rig.found == {0: 3, 2: 9}


def test_rounds_that_a_new_time_zone_dates_earlier_leave_no_median_of_a_part():
    (rig := Rig(10)).take(0, [3] * 19)
    for number, block, after in (19, 0, 1), (20, 1, 2):
        rig.keeper.take(9, 20, RoundBlocks(number, 0, block, after), None)
    assert rig.found[1] in (3, "NO_CLOCK", "REVISED")


@pytest.mark.parametrize("reboots", [False, True])
def test_only_the_blocks_that_recur_are_gaps_once_the_rounds_are_dated_earlier(reboots):
    """It reads in blocks 5 to 7, and then goes on from the start of block 3."""
    (rig := Rig(10)).flash.first = 5
    for number in range(85):
        if reboots and number == 35:
            rig.reboot()
        blocks = ((number + step + (50 if number < 25 else 5)) // 10 for step in (-1, 0, 1))
        rig.keeper.take(3 if number < 25 else 9, 20, RoundBlocks(number, *blocks), None)
    assert rig.found == {2: "NO_CLOCK", 3: 9, 4: 9, 5: "REVISED", 6: "REVISED", 7: "REVISED", 8: 9}


def take_dated(rig, first_round, blocks, value):
    """One round in each of these blocks."""
    for number, block in enumerate(blocks, first_round):
        rig.keeper.take(value, 20, RoundBlocks(number, block - 1, block, block + 1), None)


def test_blocks_that_a_wrong_date_has_leapt_over_get_their_medians_once_it_is_corrected():
    take_dated(rig := Rig(), 0, [5, 6, 900, 901], 3)
    take_dated(rig, 4, range(6, 10), 9)
    assert rig.found == {5: 3, 6: 3, 7: 9, 8: 9, 9: 9}


@pytest.mark.parametrize("back", [0, 1, 2, 3, 4, 5])
def test_rounds_that_are_played_again_around_an_earlier_dating_leave_the_same_gaps(back):
    blocks = [5, 6, 7, 3, 4, 5, 6, 7, 8]
    take_dated(rig := Rig(), 0, blocks, 3)
    before = rig.found
    rig.reboot()
    take_dated(rig, back, blocks[back:], 3)
    assert [rig.found[block] for block in range(3, 9)] == [before[block] for block in range(3, 9)]
    assert [block for block in range(3, 9) if before[block] == 3] == [3, 4, 8]


def test_medians_of_earlier_dates_are_read_out_though_later_ones_have_been():
    take_dated(rig := Rig(), 0, [900, 901], 3)
    rig.keeper.read_out()
    take_dated(rig, 2, [5, 6], 9)
    assert [each.block for each in rig.keeper.read_out().medians if not each.gap] == [5, 6]


def test_a_sensor_sends_the_last_day_once_a_day_and_nothing_before_its_first_block():
    rig, notes = Rig(120), {}
    for number in range(3 * 720):
        rig.take(number, [number // 120])
        if (body := rig.keeper.note(7, number)) is not None:
            notes[number] = [each.block for each in MedianRun.decode(body).medians]
    assert notes == {127: [0], 847: [*range(1, 7)], 1567: [*range(7, 13)]}
    assert [DailyTurns.of(12000).next(7, number) for number in (0, 128, 848)] == [*notes]


def test_orders_fetch_the_whole_week_in_notes_that_fit_a_cell():
    (rig := Rig(1)).take(0, values := np.random.default_rng(0).integers(-(2**40), 2**40, 60))
    runs = [rig.answer(None)]
    while runs[-1].more:
        runs.append(rig.answer(after := runs[-1].medians[-1].block))
        assert runs[-1].since == after
    assert runs[0].since is None
    assert max(len(run.encode()) for run in runs) <= 64
    assert [each.value / 2 for run in runs for each in run.medians] == values[-43:].tolist()
    assert rig.answer(59) == MedianRun(())


@st.composite
def runs(draw):
    medians, block = [], draw(st.integers(-(2**23), 2**24))
    since, halves = (
        draw(st.none() | st.integers(-(2**24), block - 1)),
        st.integers(-2 * MOST_STEPS, 2 * MOST_STEPS),
    )
    for _ in range(draw(st.integers(1, 8))):
        head = (block := block + draw(st.integers(1, 3))), draw(st.integers(0, 2)), draw(st.integers(0, 1))
        gap, celsius = draw(st.sampled_from(MedianGap)), draw(st.none() | st.integers(-20000, 40000))
        medians.append(SensorMedian(*head, gap, *() if gap else (draw(halves), celsius)))
    return MedianRun(medians, since, draw(st.booleans()))


@given(runs())
def test_any_medians_come_through_exactly(run):
    assert MedianRun.decode(run.encode()) == run


@given(st.binary(max_size=40))
def test_a_note_is_read_or_refused(body):
    with suppress(DecodeError):
        assert all(each.version >= 0 for each in MedianRun.decode(body).medians)


@pytest.mark.parametrize("after", [None, 0, -5, 124_908])
def test_an_order_comes_through_its_parcel(after):
    update = Update(fetch=(81, order_for(after)))
    assert Update.decode(update.encode(4), Heading((0, 0), 0), 4) == update
