"""A run is saved for dates on which a trial under another name has wholly expired."""

import pytest

from cubelake.errors import Incomplete
from tests.as_a_user import day, grib, open_bug
from tests.lake import eventually

RUN = {"expver": "tria"}
EVERYTHING = RUN | {"param": "all", "date": "all"}


@pytest.fixture(scope="module")
def lake(shared_cluster):
    lake = shared_cluster.connect("orca")
    trial = [grib(day(n), param=param, **RUN) for n in range(4) for param in (166, 167)]
    lake.ingest(trial, stream="trial", expires="2s")
    eventually(lambda: not list(lake.keys(RUN, partial=True)))
    lake.ingest([grib(day(n), seed=1, **RUN) for n in range(4)], stream="production")
    return lake


@open_bug(2853)
def test_all_of_the_later_run_is_whole(lake):
    assert len(lake.download(EVERYTHING).messages()) == 4


def test_the_refusal_advises_no_declaration_and_the_runs_name_avoids_it(lake):
    with pytest.raises(Incomplete) as refusal:
        lake.download(EVERYTHING)
    assert "declare " not in str(refusal.value)
    assert len(lake.download(EVERYTHING | {"source": "production"}).messages()) == 4
