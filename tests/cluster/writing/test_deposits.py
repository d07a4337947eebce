"""Large fields go straight from a writer to a node, or else through the gateway."""

import os
import socket

import numpy as np
import pytest
from msgspec.structs import replace

import cubelake
from checks.promises.record import Key
from checks.promises.workload.fields import make_field
from cubelake.client.write.upload import OutgoingUpload
from cubelake.protocol import deposits
from tests.lake import Simulation

ONE, TWO, THREE = (f"kestrel-node-{number}" for number in (1, 2, 3))


@pytest.fixture
def deposited(monkeypatch):
    """The permits that were used, with every field counting as large."""
    monkeypatch.setattr(deposits, "SMALLEST", 1)
    used, deposit = [], OutgoingUpload._deposit

    def noting(upload, permit, *rest):
        deposit(upload, permit, *rest)
        used.append(permit)

    monkeypatch.setattr(OutgoingUpload, "_deposit", noting)
    return used


def test_deposited_fields_keep_every_rule_and_reach_every_copy(make_cluster, deposited, tmp_path):
    cluster, run = make_cluster(tls=True), Simulation()
    lake, fields = cluster.connect(), [run.field(day) for day in range(4)]
    (tmp_path / "run.grib").write_bytes(b"".join(fields[:3]))
    assert lake.ingest(tmp_path / "run.grib").fields == len(deposited) == 3
    for status in ("saved", "replayed"):
        with lake.step() as step:
            step.put(fields[3])
        assert [one.status for one in step.receipt.steps] == [status]
    other = bytearray(fields[3])
    other[-5] ^= 1
    with pytest.raises(cubelake.Conflict), lake.step() as step:
        step.put(other)
    assert len(deposited) == 6
    with pytest.raises(cubelake.BadGrib), lake.step() as step:
        step.put(run.field(4)[:-9])
    for node in (ONE, TWO, THREE):
        others = {ONE, TWO, THREE} - {node}
        cluster.kill(*others)
        assert lake.download(run.request(range(4), ["2t"])) == b"".join(fields)
        cluster.start(*others)


def test_a_node_takes_any_packing_without_waiting_for_eccodes(make_cluster, deposited, tmp_path):
    """Here the nodes' ecCodes never starts. On busy cores a start takes many seconds."""
    cluster, too_late = make_cluster(start=False), tmp_path / "too-late"
    (tmp_path / "sitecustomize.py").write_text(
        f"import os\nif os.path.exists({str(too_late)!r}):\n    os._exit(1)\n"
    )
    paths = filter(None, [str(tmp_path), os.environ.get("PYTHONPATH")])
    cluster.start(*cluster.names(), env={"PYTHONPATH": os.pathsep.join(paths)})
    too_late.touch()
    lake, noise = cluster.connect(timeouts=cubelake.Timeouts(retry=0)), np.random.default_rng(0)
    sent, spoilt = (
        make_field("cold", Key(1, 1, 167, day), "regular", "grid_jpeg", noise) for day in (0, 1)
    )
    with lake.step() as step:
        step.put(sent)
    assert len(deposited) == 1
    assert lake.download({"expver": "cold", "date": "all"}) == sent
    at = spoilt.index(b"\xff\x4f\xff\x51")  # where the JPEG begins
    with pytest.raises(cubelake.BadGrib), lake.step() as step:
        step.put(spoilt[:at] + bytes(4) + spoilt[at + 4 :])
    assert len(deposited) == 2


def test_a_permit_opens_one_connection_for_one_field_of_its_size(make_cluster, monkeypatch):
    cluster, field = make_cluster(tls=True), Simulation().field(0)
    gateways = cluster.connect()._gateways
    upload, endpoint = (
        OutgoingUpload(gateways, "kestrel", "/v1/ingest?mode=step"),
        gateways.sites["kestrel"][0],
    )

    def permit():
        return upload._ask_permit(endpoint, field, len(field))

    upload._deposit(used := permit(), field, True)
    for refused, body in [
        (used, field),
        (replace(permit(), ticket=bytes(16)), field),
        (permit(), field[:-1]),
        (permit(), field + bytes(100)),
    ]:
        with pytest.raises(OSError):
            upload._deposit(refused, body, True)
    reader = gateways.with_token(cluster.connect().issue_token("ana", "read")["token"])
    with pytest.raises(cubelake.Forbidden):
        OutgoingUpload(reader, "kestrel", "/v1/ingest?mode=step")._ask_permit(
            endpoint, field, len(field)
        )


def test_a_step_is_saved_though_a_node_forgets_its_field_or_none_can_be_reached(
    make_cluster, deposited, monkeypatch
):
    cluster, run = make_cluster(), Simulation()
    ports = {node.port: node.name for node in cluster.config.sites["kestrel"].nodes}
    deposit = OutgoingUpload._deposit

    def then_restart(upload, permit, *rest):
        deposit(upload, permit, *rest)
        cluster.kill(ports[permit.port])
        cluster.start(ports[permit.port])

    monkeypatch.setattr(OutgoingUpload, "_deposit", then_restart)
    with cluster.connect().step() as step:
        step.put(run.field(0))
    assert len(deposited) == 1

    connect, refused = socket.create_connection, []

    def behind_a_firewall(address, *rest):
        if address[1] in ports:
            refused.append(address)
            raise TimeoutError
        return connect(address, *rest)

    monkeypatch.setattr(socket, "create_connection", behind_a_firewall)
    lake = cluster.connect()
    lake.ingest([run.field(day) for day in range(1, 9)])
    assert refused and len(deposited) == 1
    assert lake.download(run.request(range(9), ["2t"])) == b"".join(map(run.field, range(9)))
