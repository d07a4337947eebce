"""How a disk's time is shared, on model disks in the simulator's time."""

import itertools

import pytest

from checks.simulation.machine.scheduler import Process, Thread, current, world
from cubelake.gateway.reading.fetching.sending import FIRST_LOOK
from cubelake.scheduling.disk_queue import (
    INGEST,
    LAPSE,
    OWED_SHARE,
    RELIEF,
    UPKEEP,
    DiskUser,
    disk_user,
    take_turn,
)
from tests.scheduling.spindles import HeldDisk, Spindles


@pytest.mark.parametrize("count", [1, 12])
@pytest.mark.parametrize("size", [64 << 10, 4 << 20])
def test_a_point_waits_little_behind_a_reader_of_whole_fields(count, size):
    disk = Spindles(count)

    def main():
        disk.keep_reading("greedy", size=size)
        disk.shares(1)
        return disk.points(200)

    assert disk.run(main)[197] < 0.11


@pytest.mark.parametrize(
    ("count", "seek", "share"), [(1, 1 / 150, 0.9), (12, 1 / 150, 0.55), (32, 1e-3, 0.7)]
)
def test_a_disk_is_given_enough_at_once_to_keep_it_busy(count, seek, share):
    disk = Spindles(count, seek)

    def main():
        disk.keep_reading("greedy", size=1000)
        return disk.shares(2)["greedy"]

    reads = disk.run(main)
    assert reads > share * count / seek
    assert disk.queue.seconds_a_read == pytest.approx(1 / reads, rel=0.2)


def test_analysts_get_equal_time_however_much_each_asks_for_at_once():
    disk = Spindles()

    def main():
        disk.keep_reading("many threads", threads=16)
        disk.keep_reading("long reads", threads=2, size=4 << 20)
        disk.keep_reading("points", threads=8, reads=3, quick=True)
        return disk.shares(60)

    reads = disk.run(main)
    seconds = [reads["many threads"] * 0.007, reads["long reads"] * 0.0276, reads["points"] * 0.007]
    assert min(seconds) > 0.25


@pytest.mark.parametrize(("name", "share"), [(UPKEEP, OWED_SHARE), (INGEST, 0.4)])
def test_upkeep_and_ingest_are_not_starved_by_any_number_of_analysts(name, share):
    disk = Spindles()

    def main():
        disk.keep_reading(name, threads=2)
        for number in range(40):
            disk.keep_reading(f"analyst {number}", threads=1, reads=3, quick=True)
        return disk.shares(30)

    reads = disk.run(main)
    assert reads[name] / sum(reads.values()) == pytest.approx(share, rel=0.2)


def test_the_seal_of_a_followed_series_gets_far_more_of_a_crowded_disk_than_other_upkeep():
    def share_of_a_seal(name):
        disk = Spindles()

        def main():
            disk.keep_reading(name, threads=1, reads=1, size=4 << 20)
            disk.keep_reading(UPKEEP, threads=3, reads=1, size=4 << 20)
            for number in range(40):
                disk.keep_reading(f"analyst {number}", threads=1, reads=31, size=4096, quick=True)
            return disk.shares(60)

        return disk.run(main)[name] * 0.0276 / (4 if name == UPKEEP else 1)

    assert share_of_a_seal(RELIEF) > 0.3 > 7 * share_of_a_seal(UPKEEP)


def test_ingest_and_such_seals_together_leave_analysts_a_third():
    disk = Spindles()

    def main():
        for name in INGEST, RELIEF, UPKEEP:
            disk.keep_reading(name, reads=1, size=4 << 20)
        for number in range(40):
            disk.keep_reading(f"analyst {number}", threads=1, reads=31, size=4096, quick=True)
        return disk.shares(60)

    assert sum(n for name, n in disk.run(main).items() if "analyst" in name) > 150 / 3


def test_a_large_answer_is_not_starved_by_ever_new_points():
    disk, names = Spindles(), itertools.count()

    def newcomers():
        while True:
            disk.read(str(next(names)), 3, quick=True)

    def main():
        for _ in range(16):
            Thread(current().process, newcomers)
        disk.keep_reading("basin", threads=2)
        return disk.shares(20)

    assert disk.run(main)["basin"] > 0.7 * OWED_SHARE * 150


def test_a_read_that_hangs_holds_up_others_only_briefly():
    disk = Spindles()

    def hang():
        disk_user.set(DiskUser(disk.queue, UPKEEP))
        with take_turn(1, 1 << 30):
            current().sleep(3600)

    def main():
        Thread(Process("node"), hang)
        current().sleep(0.1)
        return disk.read("analyst", 3)

    began = world.now
    assert disk.run(main) < 2 * LAPSE > world.now - began


@pytest.mark.parametrize(("count", "seek"), [(1, 1 / 150), (32, 1e-4)])
def test_a_healthy_disks_usual_waits_start_no_hedge(count, seek):
    disk = Spindles(count, seek)

    def main():
        disk.keep_reading("greedy", size=4 << 20)
        disk.shares(0.1)
        return disk.points(100, reads=8)

    waits = disk.run(main)
    assert waits[-1] < FIRST_LOOK + disk.queue.longest_wait < 0.05 + 2 * waits[-1]


def test_a_disk_that_is_held_to_a_known_rate_is_kept_from_stopping():
    disk = HeldDisk(operations=150)

    def main():
        disk.keep_reading("greedy")
        return disk.shares(5)["greedy"], disk.points(200)

    reads, waits = disk.run(main)
    assert reads > 120
    assert waits[190] < 0.01


def test_a_long_transfer_is_not_starved_by_ever_new_short_ones():
    disk, names = Spindles(), itertools.count()

    def newcomers():
        while True:
            disk.read(str(next(names)), 1)

    def main():
        for _ in range(16):
            Thread(current().process, newcomers)
        disk.keep_reading("whole fields", threads=1, size=4 << 20)
        return disk.shares(20)

    assert disk.run(main)["whole fields"] > 0.5
