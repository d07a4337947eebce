"""NumPy's months and years, which may mean their first instant or all their days."""

import numpy as np
import pytest

from cubelake.errors import BadRequest
from cubelake.query import parse_request

MARCH = np.datetime64("2019-03")


@pytest.mark.parametrize("valid", [MARCH, [MARCH], slice(MARCH, MARCH + 1), np.datetime64("2019")])
def test_a_month_is_no_valid_time(valid):
    with pytest.raises(BadRequest, match="first and last day"):
        parse_request({"param": "2t", "valid": valid})
