"""Model disks in the simulator's time, and threads that use them through a DiskQueue."""

import random

from checks.simulation.machine.scheduler import Process, Thread, current, wait_until, wake, world
from cubelake.runtime.system import Runtime, _current
from cubelake.scheduling.disk_queue import DiskQueue, DiskUser, disk_user, take_turn

CHUNK = 64 << 10


class Event:
    def __init__(self):
        self._is_set, self._waiters = False, []

    def set(self):
        self._is_set = True
        wake(self._waiters)

    def wait(self, timeout):
        return wait_until(lambda: self._is_set, self._waiters, timeout)


class ModelRuntime(Runtime):
    def monotonic(self):
        return world.now

    def event(self):
        return Event()


class Spindles:
    """Each read falls on one of them at random, which serves its reads in the order given."""

    def __init__(self, count=1, seek=1 / 150, rate=200e6, queued=True):
        self._free_at, self._seek, self._rate = [0.0] * count, seek, rate
        self._dice, self._process, self._queued = random.Random(1), Process("node"), queued
        self.done = {}  # reads, by user

    def run(self, main):
        def with_runtime():
            _current.set(ModelRuntime())
            self.queue = self.make_queue()
            outcome.append(main())

        outcome = []
        world.dice.seed(1)
        world.run(Thread(self._process, with_runtime))
        self._process.kill()
        assert not world.crashes
        return outcome[0]

    def read(self, name, reads, size=CHUNK, quick=False):
        """Returns the seconds that it took."""
        disk_user.set(DiskUser(self.queue, name, quick) if self._queued else None)
        began = world.now
        while reads:
            with take_turn(reads, reads * size) as count:
                current().sleep(max(self._give(size) for _ in range(count)) - world.now)
            reads -= count
            self.done[name] = self.done.get(name, 0) + count
        return world.now - began

    def keep_reading(self, name, threads=4, reads=256, **how):
        def work():
            while True:
                self.read(name, reads, **how)

        for _ in range(threads):
            Thread(self._process, work)

    def points(self, count, reads=3):
        """Their waits, sorted. Each is of another analyst."""
        waits = []
        for number in range(count):
            current().sleep(self._dice.expovariate(10))
            waits.append(self.read(f"analyst {number}", reads, quick=True))
        return sorted(waits)

    def shares(self, seconds):
        """The reads a second that each user then gets."""
        current().sleep(2)
        self.done.clear()
        current().sleep(seconds)
        return {name: reads / seconds for name, reads in self.done.items()}

    def make_queue(self):
        return DiskQueue()

    def _give(self, size):
        at = self._dice.randrange(len(self._free_at))
        self._free_at[at] = max(self._free_at[at], world.now) + self._seek + size / self._rate
        return self._free_at[at]


class HeldDisk(Spindles):
    """Flash that is held to 150 operations a second. Once 15 are used up, it stops for 0.1 s."""

    def __init__(self, operations):
        super().__init__()
        self._operations, self._left, self._at = operations, 15, 0.0

    def make_queue(self):
        return DiskQueue(self._operations)

    def _give(self, size):
        now = max(world.now, self._at) + 1e-4
        self._left, self._at = min(15, self._left + 150 * (now - self._at)), now
        if self._left < 1:
            self._left, self._at = 15, now + 0.1
        self._left -= 1
        return self._at
