"""A disk that hangs keeps neither its node's other disks nor its own successor from serving."""

import asyncio
import threading
from pathlib import Path

import pytest

from cubelake.local import LocalCluster
from cubelake.node import bay, server
from cubelake.node.service import DiskService
from cubelake.node.storage.disk import Disk


@pytest.fixture
def config(tmp_path):
    return LocalCluster(tmp_path / "lake").configure(sites=["orca"], nodes=1, disks=2).config


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.05)


def test_a_disk_that_hangs_while_it_is_opened_gives_way_to_a_new_one(config, monkeypatch):
    [section], hangs, answers = config.sites["orca"].nodes, threading.Event(), threading.Event()
    folder = Path(section.disks[0].data)

    def open_disk(commons, disk, path):
        if disk == section.disks[0] and not hangs.is_set():
            hangs.set()
            answers.wait()
        return DiskService(commons, disk, path)

    async def replace_it():
        node = server.Node(config, section, strict=False)
        try:
            await node.open_disks()
            await until(hangs.is_set)
            folder.rename(f"{folder}.old")
            folder.mkdir()
            await until(lambda: len(node._services()) == 2)
            assert node._services()[0].disk.is_in(folder)
        finally:
            answers.set()
            await node.stop()

    monkeypatch.setattr(bay, "DiskService", open_disk)
    monkeypatch.setattr(server, "halt", lambda reason: None)
    asyncio.run(replace_it())


def test_a_node_that_cannot_end_lets_go_of_its_sound_disks(config, monkeypatch):
    [section], answers, reasons = config.sites["orca"].nodes, threading.Event(), []

    async def stop_it():
        node = server.Node(config, section, strict=False)
        await node.open_disks()
        await until(lambda: len(node._services()) == 2)
        hung, sound = node._services()
        hung.close = answers.wait
        try:
            await node.stop()
            await until(lambda: sound.disk._claim.closed)
            Disk(Path(section.disks[1].data), None).close()
        finally:
            answers.set()

    monkeypatch.setattr(server, "halt", reasons.append)
    asyncio.run(stop_it())
    assert reasons
