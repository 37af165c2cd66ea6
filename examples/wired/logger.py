"""A stand-in for a logger of the eight hangers: `python logger.py >> pier.csv`. H4 goes slack after 20 s."""

import itertools
import random
import time
from datetime import UTC, datetime

print("time", *(f"H{number}" for number in range(1, 9)), sep=",")
for record in itertools.count():
    time.sleep(2 - time.time() % 2)
    values = [random.gauss(400 if number == 4 and record >= 10 else 600, 2) for number in range(1, 9)]
    print(f"{datetime.now(UTC):%FT%TZ}", *(f"{value:.1f}" for value in values), sep=",", flush=True)
