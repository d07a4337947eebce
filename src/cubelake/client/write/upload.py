"""One upload through all its attempts. Large fields go straight to nodes that can be reached."""

import contextlib
import logging
import math
import socket
import time
import uuid
from collections.abc import Iterable
from itertools import groupby

import msgspec

from cubelake.client.net.connection import Endpoint, proxy_for
from cubelake.client.net.exchange import Exchange, GatewayLate
from cubelake.client.net.gateways import Endpoints
from cubelake.client.net.lateness import Lateness
from cubelake.client.write.spool import Kept, chunks, size_of, whole
from cubelake.errors import BadGrib, CubelakeError
from cubelake.grib.messages.skimming import header_of
from cubelake.model.arrays import Buffer
from cubelake.protocol import deposits, messages
from cubelake.protocol.api import Receipt
from cubelake.protocol.messages import MessageKind

log = logging.getLogger(__name__)
OPENED = "%r is OPEN TO ALL: your token is in a project, but the upload names none."
CONNECT_WAIT = 1.0  # A firewall may drop the attempt without a word.
SLICE_BYTES, SLICE_WAIT = 4 << 20, 5.0
LEAST_WAIT, USUAL_TIMES = 0.3, 3  # A node is left once one slice takes so many whole deposits.
REPLY_BYTES = 1 << 16


class OutgoingUpload:
    def __init__(self, gateways: Endpoints, site: str, target: str) -> None:
        self._gateways, self._target, self._key = gateways, target, uuid.uuid4().hex
        self._site, self._rest = site, gateways.rests_from_nodes[site]
        self._deposited, self._may_deposit = False, True
        self._lateness: Lateness | None = None  # of the current attempt

    def begin(self, endpoint: Endpoint) -> Exchange:
        """Once an attempt with deposits has failed, everything goes through the gateway."""
        if self._deposited:
            self._deposited = self._may_deposit = False
            self._rest.begin()
        self._lateness = self._gateways.watch(endpoint)
        return self._gateways.upload(endpoint, self._target, self._key, self._lateness)

    def send(self, endpoint: Endpoint, exchange: Exchange, parts: Iterable[Kept]) -> None:
        for is_direct, own in groupby(parts, self._goes_direct):
            places = (self._place(endpoint, whole(part)) for part in own)
            for chunk in places if is_direct else chunks(own):
                exchange.send_chunk(chunk)

    def finish(self, exchange: Exchange) -> Receipt:
        exchange.end_chunks()
        receipt = exchange.read_json(Receipt)
        for stream in receipt.opened:
            log.warning(OPENED, stream)
        if self._deposited:
            self._rest.forget()
        return receipt

    def _goes_direct(self, part: Kept) -> bool:
        is_large = deposits.SMALLEST <= size_of(part) <= deposits.LARGEST
        return is_large and self._may_deposit and self._rest.is_over()

    def _place(self, endpoint: Endpoint, message: Buffer) -> Buffer:
        """What the gateway gets: a stand-in, or else the message. It then says if that is bad."""
        try:
            permit = self._ask_permit(endpoint, header_of(message), len(message))
            began = time.monotonic()
            self._deposit(permit, message, endpoint.url.startswith("https"))
        except BadGrib:  # or several fields
            return message
        except GatewayLate:
            raise
        except (CubelakeError, OSError):
            self._rest.begin()
            self._gateways.deposit_paces.pop(self._site, None)  # The link may have become slower.
            return message
        self._deposited, took = True, time.monotonic() - began
        self._gateways.deposit_paces[self._site] = took / len(message)
        if self._lateness:
            self._lateness.invest(took)
        return permit.stand_in

    def _ask_permit(self, endpoint: Endpoint, header: bytes, size: int) -> deposits.Permit:
        path, _, query = self._target.partition("?")
        target = f"{path}/permits?{query}&bytes={size}"
        with self._gateways.open(
            endpoint, "POST", target, header, "application/octet-stream", self._lateness
        ) as exchange:
            return exchange.read_json(deposits.Permit)

    def _deposit(self, permit: deposits.Permit, message: Buffer, secure: bool) -> None:
        if secure and proxy_for(permit.host):
            raise ConnectionRefusedError("a proxy stands before the node")
        usual = self._gateways.deposit_paces.get(self._site, math.inf) * len(message)
        wait = min(LEAST_WAIT + USUAL_TIMES * usual, SLICE_WAIT)
        with contextlib.ExitStack() as stack:
            sock = socket.create_connection((permit.host, permit.port), min(wait, CONNECT_WAIT))
            stack.callback(sock.close)
            sock.settimeout(wait)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if secure:
                sock = self._gateways.tls().wrap_socket(sock, server_hostname=permit.host)
                stack.callback(sock.close)
            view = memoryview(message)
            body = [view[at : at + SLICE_BYTES] for at in range(0, len(view), SLICE_BYTES)]
            messages.send(sock, MessageKind.GREETING, permit.ticket)
            messages.send(sock, MessageKind.CALL, msgspec.msgpack.encode(deposits.Deposit()), body)
            if messages.receive(sock, REPLY_BYTES).kind != MessageKind.REPLY:
                raise ConnectionRefusedError("the node did not take the field")
