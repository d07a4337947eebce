"""The real machine's runtime."""

import sqlite3

from cubelake.runtime import runtime


def test_a_database_opens_by_the_signature_of_python_3_15(tmp_path, monkeypatch):
    connect = sqlite3.connect
    monkeypatch.setattr(sqlite3, "connect", lambda path, **named: connect(path, **named))
    database = runtime().open_database(tmp_path / "catalog", 2.0)
    assert database.execute("PRAGMA busy_timeout").fetchone() == (2000,)
    database.close()
