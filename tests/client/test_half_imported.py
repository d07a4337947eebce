"""A writer's thread may run while another imports xarray."""

import sys
from types import ModuleType

from cubelake.client.write.sources import is_xarrays


def test_bytes_are_told_from_arrays_while_xarray_is_half_imported(monkeypatch):
    monkeypatch.setitem(sys.modules, "xarray", ModuleType("xarray"))
    assert not is_xarrays(b"GRIB")
