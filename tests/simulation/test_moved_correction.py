"""A correction that is moved while a site with the old field is out of the config."""

import pytest

from tests.simulation.lasting_scenes import correct_while_orca_is_out, move_to_lynx
from tests.simulation.mirror_scenes import fields
from tests.simulation.scenes import failures_of, scene_in
from tests.simulation.site_scenes import RIVAL, RUN

SCENES = {}


@scene_in(SCENES)
def it_lasts_as_long_as_the_old_field(cluster):
    kestrel = correct_while_orca_is_out(cluster, "1y", lambda lake: move_to_lynx(lake, "30s"))
    assert set(kestrel.download(RUN.request([0])).messages()) == fields(RIVAL, [0])


@pytest.mark.xfail(strict=True, reason="a release does not hand on that it is unconfirmed")
def test_it_lasts_as_long_as_the_old_field():
    assert not any(failures_of("tests.simulation.test_moved_correction").values())
