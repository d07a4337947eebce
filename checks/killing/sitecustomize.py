"""Kills a gateway just after one durable step of a migration. See checks/upgrade.py."""

import functools
import os
import pkgutil
import signal
from typing import Any

_owner, _, _name = os.environ["KILL_AFTER"].rpartition(".")
_step = getattr(_class := pkgutil.resolve_name(_owner), _name)


@functools.wraps(_step)
async def _fatal(*arguments: Any) -> None:
    await _step(*arguments)
    os.kill(os.getpid(), signal.SIGKILL)


setattr(_class, _name, _fatal)
