"""The Python client: synchronous, and safe to share between threads."""

from cubelake.client.connection import Timeouts
from cubelake.client.download import Download, GribBytes
from cubelake.client.lake import Lake, connect
from cubelake.client.result import Result
from cubelake.client.series import Field, Series
from cubelake.client.step import Step
from cubelake.client.subscription import StepEvent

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
