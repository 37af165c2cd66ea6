"""Each test has a process of its own, as a process keeps its first arenas."""

import subprocess
import sys

import pytest

from oddspan import compiled

pytestmark = pytest.mark.skipif(not compiled.folder().exists(), reason="the sources have not been compiled")


def run(script):
    subprocess.run([sys.executable, "-c", f"from oddspan.sim.arenas import Arenas\n{script}"], check=True)


def test_a_sensors_objects_lie_together_and_their_room_is_used_again():
    run("""
arenas, held = Arenas(3), [[], [], []]
for turn in range(3000):
    arenas.enter(turn % 3)
    held[turn % 3] = [*held[turn % 3][-9:], bytes(2 + turn % 500)]
    arenas.leave()
spans = [(min(map(id, own)), max(map(id, own))) for own in held]
assert all(last - first < 16_384 for first, last in spans)
assert spans[0][1] < spans[1][0] and spans[1][1] < spans[2][0]
""")


def test_objects_keep_their_content_as_they_grow_overflow_an_arena_and_change_hands():
    run("""
import random
arenas, luck, held = Arenas(2), random.Random(1), {}
for turn in range(50_000):
    arenas.fetch(luck.randrange(4), luck.randrange(4))
    arenas.enter(luck.randrange(4))
    key, more = luck.randrange(60), luck.randbytes(luck.randrange(200))
    grown, listed, known = held.pop(key, (bytearray(), [], b""))
    assert grown == known == bytes(listed) and not any(bytes(len(more)))
    grown += more
    listed += more
    if luck.random() < 0.8:
        held[key] = grown, listed, known + more
    arenas.leave()
""")


def test_an_earlier_hook_on_the_allocator_may_end():
    run("""
import tracemalloc
tracemalloc.start()
arenas = Arenas(2)
arenas.enter(1)
held = [bytes(size) for size in range(200)]
arenas.leave()
tracemalloc.stop()
del held
""")
