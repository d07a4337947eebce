"""A simulated socket fails as a real one does."""

from checks.simulation.machine.network import network
from checks.simulation.machine.scheduler import Process, Thread, world
from checks.simulation.machine.sockets import Socket


def test_a_read_that_must_not_wait_does_not_time_out():
    errors = []

    def read():
        network.listen(1, lambda end: None)
        sock = Socket(("", 1))
        for timeout in 0, 1:
            sock.settimeout(timeout)
            try:
                sock.recv_into(bytearray(1))
            except OSError as error:
                errors.append(type(error))
        network.unlisten(1)

    world.run(Thread(Process("client"), read))
    assert errors == [BlockingIOError, TimeoutError]
