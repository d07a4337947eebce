import pytest

import cubelake
from tests import gribs


def test_an_ambiguous_request_lists_its_choices_though_the_feature_misses_one(shared_cluster):
    lake = shared_cluster.connect("kestrel")
    for model, grid, site in [("world", "global_ll", "orca"), ("europe", "regular_ll", "lynx")]:
        lake.ingest(gribs.message(grid=grid), site=site, set={"expver": "r001", "model": model})
    request = {"expver": "r001", "feature": {"type": "position", "points": [[-40, 200]]}}
    with pytest.raises(cubelake.BadRequest, match=r"ambiguous.*europe, world"):
        lake.extract(request)
    with pytest.raises(cubelake.BadRequest, match="outside the regional grid"):
        lake.extract(request | {"model": "europe"})
    assert len(lake.extract(request | {"model": "world"}).series()) == 1
