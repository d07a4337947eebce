"""What is due when a run's variables are spread over sites."""

import pytest

from cubelake import Incomplete
from tests.lake import Simulation, eventually


def test_all_lists_the_half_of_a_step_that_has_expired_or_was_withdrawn(
    shared_cluster,
):
    lake = shared_cluster.connect("orca")
    expiring, withdrawn = Simulation("hf01"), Simulation("hf02")
    for run, expires in (withdrawn, "1d"), (expiring, "2s"):
        lake.ingest(run.steps([0], ["msl"]), "lynx", expires="9d")
        lake.ingest(run.steps([0], ["2t"]), "orca", expires=expires)
    lake.withdraw(withdrawn.request([0], param="2t"), "wrong")
    eventually(lambda: not list(lake.keys(expiring.request([0], param="2t"))))

    with pytest.raises(Incomplete) as refusal:
        lake.download(expiring.request([0], param="all"))
    assert [(gap.reason, gap.key["param"]) for gap in refusal.value.missing] == [("expired", "167")]
    assert len(lake.download(expiring.request([0], param="all", site="lynx")).messages()) == 1
    [gap] = lake.download(withdrawn.request([0], param="all"), partial=True).missing
    assert (gap.reason, gap.key["param"]) == ("withdrawn", "167")


def test_a_first_step_that_is_alone_at_its_site_makes_another_parameter_due(shared_cluster):
    lake, run = shared_cluster.connect("orca"), Simulation("hf03")
    lake.ingest(run.steps([0], ["msl"]), "lynx")
    lake.ingest(run.steps([1, 2, 3], ["2t"]), "lynx")
    lake.ingest(run.steps([1], ["2t"]), "orca")
    request = run.request([], param="2t") | {"date": "all"}
    before = lake.download(request)  # So far the one field may be a constant.

    lake.ingest(run.steps([1, 2, 3], ["msl"]), "orca")
    (gap,) = lake.download(request, partial=True).missing
    assert (gap.reason, gap.count) == ("absent", 1)
    assert not lake.download(request, as_of=before.snapshot).missing


def test_a_new_attempt_at_another_site_owes_no_variable_of_an_expired_one(shared_cluster):
    lake, run = shared_cluster.connect("orca"), Simulation("hf04")
    lake.ingest(run.steps([0, 1]), "orca", expires="2s", attempt=1)
    eventually(lambda: not list(lake.keys(run.request([0, 1]))))
    run.restart(lake, 0, 2, "lynx")
    lake.ingest(Simulation("hf04", seed=1).steps([0, 1], ["2t"]), "lynx", attempt=2)
    assert not lake.download(run.request([0, 1], param="all"), partial=True).missing
