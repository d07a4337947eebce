import asyncio
import tracemalloc

from cubelake.protocol.messages import PREFIX, MessageKind
from cubelake.transport.connection import Connection


class Listener(Connection):
    def __init__(self):
        super().__init__()
        self.heard = []

    def on_message(self, kind, call_id, head, body):
        self.heard.append((call_id, bytes(head), bytes(body)))

    def receive(self, data):
        for byte in data:
            self.get_buffer(-1)[0] = byte
            self.buffer_updated(1)


def message(number):
    return PREFIX.pack(MessageKind.CALL, number, 4, 3) + b"head" + bytes([number] * 3)


def test_an_idle_connection_holds_no_buffer():
    async def scenario():
        tracemalloc.start()
        try:
            connections = [Listener() for _ in range(100)]
            for connection in connections:
                connection.receive(message(1))
            return tracemalloc.get_traced_memory()[0] / len(connections)
        finally:
            tracemalloc.stop()

    assert asyncio.run(scenario()) < 4096


def test_connections_that_are_read_in_turn_keep_their_messages_apart():
    async def scenario():
        one, other = Listener(), Listener()
        for first, second in zip(message(1) + message(2), message(3) + message(4), strict=True):
            one.receive([first])
            other.receive([second])
        return one.heard + other.heard

    assert asyncio.run(scenario()) == [(n, b"head", bytes([n] * 3)) for n in (1, 2, 3, 4)]
