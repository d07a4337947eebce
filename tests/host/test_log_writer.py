"""A log that nobody reads costs lines, and no time."""

import os

from cubelake.host import log_writer


def test_lines_past_the_limit_are_dropped_and_counted(monkeypatch):
    monkeypatch.setattr(log_writer, "MOST_WAITING", 100_000)
    reading, writing = os.pipe()
    writer = log_writer.LogWriter(writing, lambda count: f"-{count}")
    for number in range(1000):
        writer.write(f"{number:01000}")
    written, dropped = [], 0
    with open(reading) as log:
        while len(written) + dropped < 1000:
            line = log.readline()
            if line.startswith("-"):
                dropped -= int(line)
            else:
                written.append(int(line))
        writer.write("later")
        assert log.readline() == "later\n"
    os.close(writing)
    assert dropped > 500
    assert written == sorted(written)
