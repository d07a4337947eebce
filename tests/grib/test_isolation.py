"""The child processes that run ecCodes."""

import os
import subprocess
import sys

from tests.compatibility.store_misread_fields import sub_area

DESCRIBE = """
import sys
from cubelake import grib
print(grib.describe(sys.stdin.buffer.read()).variable.key["gridspec"])
"""


def test_a_program_that_has_imported_earthkit_names_the_same_grid():
    plain, after_earthkit = (
        subprocess.check_output(
            [sys.executable, "-c", DESCRIBE], input=sub_area(64), env=os.environ | setting
        )
        for setting in ({}, {"ECCODES_ECKIT_GEO": "1"})
    )
    assert plain.startswith(b"n32-")
    assert after_earthkit == plain
