"""`oddspan feed`: live records from files and brokers, each judged once. Start at `process.py`."""
