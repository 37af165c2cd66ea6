"""Rows as releases up to 0.3.0 wrote them into a store."""

import sqlite3
from contextlib import closing

import msgspec

from oddspan.log.database import FILE
from oddspan.log.record import digest_of


def keep_apart(folder, decision):
    body = _body(decision)
    _insert(folder, "damaged", "late", decision.round, b"", digest_of("late", body), body)


def keep_pending(folder, decision):
    value = msgspec.msgpack.encode([decision.round, [2, decision.covered], _body(decision), None])
    _insert(folder, "pending", decision.round, value, digest_of("pending", value))


def _body(decision):
    return msgspec.structs.replace(decision, version=5).encode()


def _insert(folder, table, *row):
    with closing(sqlite3.connect(folder / FILE)) as db, db:
        db.execute(f"INSERT INTO {table} VALUES ({', '.join('?' * len(row))})", row)
