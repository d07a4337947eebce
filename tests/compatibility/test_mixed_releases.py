"""What the last release would do otherwise is refused while one of its processes takes part."""

import pytest

import cubelake
from tests.compatibility.test_changed_jobs import format_3_gateways  # noqa: F401
from tests.reductions.test_meanings import POINT, field


@pytest.mark.usefixtures("format_3_gateways")
def test_a_total_that_the_last_release_takes_for_rising_needs_a_newer_gateway(make_cluster):
    lake = make_cluster(sites=("kestrel",), nodes=1, copies=1).connect()
    keys = [{"paramId": param, "step": at} for at in (0, 24, 48) for param in (228082, 146, 228)]
    lake.ingest([field(0, own | {"class": "mc"}, own["step"], edition=1) for own in keys])
    with pytest.raises(cubelake.Unavailable, match="must be upgraded"):
        lake.extract({"param": "all", "step": "all"}, feature=POINT, reduce="daily-total")


@pytest.mark.usefixtures("format_3_gateways")
def test_a_sign_in_is_not_revoked_by_an_id_that_another_site_would_ignore(
    make_cluster, monkeypatch
):
    cluster = make_cluster(sites=("kestrel", "orca"), nodes=1, copies=1, gateways=1)
    cluster.stop(*(upgraded := cluster.names(site="kestrel")))
    monkeypatch.delenv("PYTHONPATH")
    cluster.start(*upgraded)
    with pytest.raises(cubelake.BadRequest, match="by its subject"):
        cluster.connect("kestrel").revoke(id="sign-in:ana")
