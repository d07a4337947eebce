"""Replaces the few parts of the lake that need a real machine, once all of it is loaded."""

import datetime
import importlib
import itertools
import pkgutil
import sys
import zlib
from collections.abc import Callable
from functools import cache, lru_cache
from typing import Any

import yaml

import cubelake
from checks.simulation import noticeboards
from checks.simulation.machine.install import Datetime, rebind
from checks.simulation.machine.network import network
from checks.simulation.machine.scheduler import numbered_hash
from cubelake.config import LakeConfig
from cubelake.gateway.upkeep.sealing import balance
from cubelake.grib import codes
from cubelake.grib.isolation import Children
from cubelake.host import process
from cubelake.host.pool import ProcessPool
from cubelake.local import ports

NOT_RUN = {"__main__", "bench", "cli", "demo", "export", "frontends", "inputs", "verify"}


def put_in_place() -> None:
    for module in pkgutil.walk_packages(cubelake.__path__, "cubelake."):
        if NOT_RUN.isdisjoint(module.name.split(".")):
            importlib.import_module(module.name)
    rebind(datetime.datetime, Datetime)
    rebind(ports.reserve_port, itertools.count(ports.PORTS.start).__next__)
    rebind(ports.is_listening, lambda port, host=None: port in network.listeners)
    process.log_as("simulator")
    rebind(process.log_as, lambda name: None)
    ProcessPool.start = lambda pool: None  # type: ignore[method-assign, assignment]
    Children.call = _call_in_this_process  # type: ignore[method-assign]
    LakeConfig.fingerprint = _fingerprint  # type: ignore[method-assign]
    balance.LEAST_GAP = 1 << 14  # Or these small disks would never be evened out.
    noticeboards.put_in_place()
    _number_objects()
    _remember_what_is_pure()


def _remember_what_is_pure() -> None:
    """Several servers decode each message, and all of them parse the same config."""
    decode = lru_cache(2048)(codes.decode)
    rebind(codes.decode, lambda message: decode(bytes(message)).copy())
    yaml.load = cache(yaml.load)


def _call_in_this_process(self: Children, function: Callable[..., Any], *arguments: Any) -> Any:
    return function(*arguments)


def _fingerprint(self: LakeConfig) -> int:
    """Without the folders, whose names differ from run to run."""
    return zlib.crc32(repr([(each.name, each.port) for each in self.processes()]).encode())


def _number_objects() -> None:
    """So that a set of connections, say, is in the same order in each run."""
    for name, module in list(sys.modules.items()):
        for kind in vars(module).values() if name.startswith("cubelake") else ():
            ours = isinstance(kind, type) and kind.__module__ == name
            if ours and kind.__hash__ is object.__hash__ and kind.__dictoffset__:
                kind.__hash__ = numbered_hash
