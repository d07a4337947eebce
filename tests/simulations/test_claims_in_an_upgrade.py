"""Before format 4, a site takes every claim as one that hides what lower attempts saved."""

import pytest

from cubelake.errors import Unavailable
from tests.simulations.paper import Site


@pytest.mark.parametrize("version", [3, 4])
def test_an_unnamed_upload_claims_no_step_that_a_silent_older_site_may_have_saved(version):
    orca = Site("orca", version=version)
    orca.save(0, 1, attempt=2)
    with pytest.raises(Unavailable, match="being upgraded"):
        orca.save(1, 2, beside_older=True)
    assert orca.save(1, 3, sees_others=True) == 2


def test_a_restart_goes_on_while_an_older_site_is_silent():
    orca = Site("orca")
    assert orca.save(0, 1, beside_older=True) == 0
    assert orca.save(0, 2, restart=True, beside_older=True) == 1
    assert orca.save(1, 3, beside_older=True) == 1
