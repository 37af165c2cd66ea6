"""Several jobs on one radio."""

from types import SimpleNamespace

from oddspan.mesh.mac.jobs import PAUSE, Jobs
from oddspan.mesh.radio import CHARGE, FREQUENCIES, LISTEN, SEND, TAKE_TIME, TELL, WAIT


def job(results, *steps):
    for step in steps:
        results.append((yield step))


def send(slot, payload=b"x"):
    return SEND, slot, 0, 1, payload, True


def listen(*slots):
    return LISTEN, 0, [slot * FREQUENCIES for slot in slots]


def run(jobs, frames=(), messages=(), now=0, end=100):
    """The radio's uses, as (slot, what). Each SEND is acknowledged; `frames` and `messages` are slots."""
    steps, used, result, waiting = jobs.run(SimpleNamespace(now=now, end=end)), [], None, list(messages)
    while True:
        try:
            step, result = steps.send(result), None
        except StopIteration:
            return used
        if step[0] == SEND:
            used.append((step[1], step[4]))
            result = True
        elif step[0] == LISTEN:
            for slot in (step[1] + cell // FREQUENCIES for cell in step[2]):
                used.append((slot, "listen"))
                if slot in frames:
                    result = slot, 1, 0, b"frame"
                    break
        elif step[0] == WAIT:
            arrived = waiting and waiting[0] <= step[2]
            result = (max(step[1], waiting.pop(0)), "message") if arrived else (step[2], None)
        elif step[0] == TELL:
            used.append(step[1:])
        else:
            used.append((None, step[0]))
            result = 7 if step[0] == CHARGE else None


def started(*steps_of_each):
    jobs, results = Jobs(), [[] for _ in steps_of_each]
    for own, steps in zip(results, steps_of_each, strict=True):
        jobs.start(job(own, *steps))
    return jobs, results


def test_steps_run_in_the_order_of_their_slots():
    jobs, _ = started([send(5, b"a"), send(9, b"b")], [listen(2, 3, 7, 11)])
    assert run(jobs) == [(2, "listen"), (3, "listen"), (5, b"a"), (7, "listen"), (9, b"b"), (11, "listen")]


def test_a_send_beats_a_listen_which_goes_on_in_its_next_cell():
    jobs, results = started([listen(4, 6, 8)], [send(4)])
    assert run(jobs, frames=[4, 6]) == [(4, b"x"), (6, "listen")]
    assert results == [[(6, 1, 0, b"frame")], [True]]


def test_of_two_like_steps_in_one_slot_the_older_jobs_wins_and_the_other_is_lost():
    jobs, results = started([send(4, b"old"), listen(6)], [send(4, b"new"), listen(6)])
    assert run(jobs, frames=[6]) == [(4, b"old"), (6, "listen")]
    assert results == [[True, (6, 1, 0, b"frame")], [None, None]]


def test_a_step_whose_slot_has_passed_is_lost_and_uses_no_radio():
    jobs, results = started([send(3), listen(4, 12)])
    assert run(jobs, frames=[4], now=10) == [(12, "listen")]
    assert results == [[None, None]]


def test_the_time_is_taken_before_any_other_job_uses_the_radio():
    jobs, results = started([listen(4), (TAKE_TIME,), (CHARGE,)], [send(5)])
    assert run(jobs, frames=[4]) == [(4, "listen"), (None, TAKE_TIME), (None, CHARGE), (5, b"x")]
    assert results[0][2] == 7


def test_a_pause_takes_no_slot():
    jobs, _ = started([(PAUSE, 8), (TELL, 0, "word"), send(8)])
    assert run(jobs) == [(8, "word"), (8, b"x")]


def test_jobs_are_dropped_at_the_end():
    jobs, results = started([send(19), send(20)], [listen(18, 25)])
    assert run(jobs, end=20) == [(18, "listen"), (19, b"x")]
    assert results == [[True], []]
    assert run(jobs) == []


def test_a_job_may_start_and_stop_others():
    jobs = Jobs()
    waiting = jobs.start(job([], listen(2, 30)))

    def boss():
        yield PAUSE, 10
        jobs.stop(waiting)
        jobs.stop(jobs.start(job([], send(11, b"stopped"))))
        jobs.start(job([], send(12)))

    jobs.start(boss())
    assert run(jobs) == [(2, "listen"), (12, b"x")]


def test_the_radio_goes_on_while_a_job_waits_for_the_wire():
    jobs, results = started([(WAIT, 0, 50), (TELL, 0, "reply"), (WAIT, 0, 50)], [listen(5, 30)])
    assert run(jobs, messages=[20]) == [(5, "listen"), (20, "reply"), (30, "listen")]
    assert results[0] == [(20, "message"), None, (50, None)]
