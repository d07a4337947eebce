"""A token has expired, or a date has passed, only if most of the site's machines say so."""

from types import SimpleNamespace

import pytest

from cubelake.errors import BadRequest, Unauthorized, Unavailable
from cubelake.gateway.ingest.ingest import Ingest
from cubelake.gateway.operations.access import Access
from cubelake.membership.clocks import SiteClock
from cubelake.security import tokens

SECRET, NOW, LATER = b"s" * 32, 1e9, 2e9


@pytest.mark.parametrize(
    ("readings", "error"),
    [([[LATER], [NOW], []], Unavailable), ([[LATER], [LATER], []], Unauthorized)],
)
def test_a_gateway_that_starts_with_a_wrong_clock_calls_no_good_token_expired(readings, error):
    clock = SiteClock(lambda: readings, lambda: None)
    nodes = SimpleNamespace(clock=clock, now=clock.now)
    access = Access(None, nodes, None, None, SimpleNamespace(secret=SECRET))
    with pytest.raises(error):
        access.identify(tokens.issue(SECRET, "ada", "read", lifetime=7200, now=NOW))


@pytest.mark.parametrize(
    ("readings", "expires", "error"),
    [
        ([[LATER], [], []], "2020-01-01", Unavailable),
        ([[LATER], [NOW], []], "2020-01-01", Unavailable),
        ([[LATER], [LATER], []], "2020-01-01", BadRequest),
        ([[LATER], [], []], "soon", BadRequest),
        ([[LATER], [], []], "0s", BadRequest),
    ],
)
def test_one_wrong_clock_calls_no_good_expiry_past(readings, expires, error):
    clock = SiteClock(lambda: readings, lambda: None)
    ingest = SimpleNamespace(_nodes=SimpleNamespace(clock=clock, now=clock.now))
    with pytest.raises(error):
        Ingest.expiry(ingest, expires)
