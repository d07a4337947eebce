"""The Python client: synchronous, and safe to share between threads."""

from cubelake.client.connecting import connect
from cubelake.client.lake import Lake
from cubelake.client.net.connection import Timeouts
from cubelake.client.read.download import Download, GribBytes
from cubelake.client.read.subscription import StepEvent
from cubelake.client.result import Result
from cubelake.client.results.series import Field, Series
from cubelake.client.write.step import Step

__all__ = [
    "Download",
    "Field",
    "GribBytes",
    "Lake",
    "Result",
    "Series",
    "Step",
    "StepEvent",
    "Timeouts",
    "connect",
]
