"""What late and resumed subscribers hear of a run that several sites have written."""

from tests.simulations.test_model_histories import assert_agree

HISTORIES = (
    # A version is withdrawn before another site saves the next.
    "ingest members=1 params=167 days=1/3 site=orca expires=1; wait;"
    "step params=165 days=1 site=orca; withdraw params=165 days=1;"
    "ingest members=2 days=1 site=lynx; ingest members=1 days=3/4 site=lynx expires=2",
    # A version has expired between two that were superseded, at other sites.
    "ingest members=2 params=165 days=2/4 site=orca expires=1;"
    "step members=1 days=1 site=lynx expires=1;"
    "ingest members=2 params=167 days=3 site=lynx attempt=2 again;"
    "ingest members=2 params=165 days=1/3 site=lynx attempt=2 expires=1 again;"
    "withdraw members=1 params=165 days=4 site=lynx;"
    "wait;"
    "reinstate days=4;"
    "ingest days=2 site=lynx;"
    "copy members=2 params=165 days=1/2/3 site=kestrel expires=3;"
    "wait;"
    "ingest members=2 params=165 days=2 site=lynx attempt=2 replace",
    # One upload replaces steps at two other sites.
    "ingest members=1 days=1/4 site=orca;"
    "part params=167 days=2 site=kestrel attempt=2 part=1;"
    "ingest members=2 params=165 days=4 site=lynx;"
    "part params=165 days=2 site=kestrel attempt=2 part=0;"
    "ingest members=1 site=lynx replace again;"
    "restart members=2 site=orca attempt=3; ingest members=2 days=1/2/4 site=orca attempt=3;"
    "restart members=1 site=lynx attempt=4; ingest members=1 params=165 days=1 site=lynx attempt=4",
    # The same bytes go to a second site: beside new fields, and while the first is silent.
    "ingest params=165 site=orca; ingest site=lynx again; release days=3 site=orca",
    "ingest site=orca; cut site=orca; ingest site=lynx again; heal; release days=3 site=orca",
    # They come again after a restart had hidden them, and so are a new version.
    "ingest days=2/3 site=kestrel; restart days=2 site=orca attempt=1 onwards;"
    "ingest days=2 site=orca attempt=1;"
    "ingest days=3 site=orca attempt=2 again; ingest days=3 site=kestrel attempt=3",
    # A copy is reinstated beside the same bytes, which its source has saved again.
    "ingest days=3 site=orca; copy site=kestrel; withdraw;"
    "ingest params=167 days=3 site=orca again; reinstate; ingest days=3 site=orca attempt=1",
    # One call reinstates an original and its copy, and the original then expires.
    "ingest members=1 days=4 site=orca expires=1; copy site=lynx; withdraw; reinstate; wait",
    # A field is reinstated beside the same bytes at another site, and both are superseded.
    "ingest days=4 site=orca; withdraw; ingest days=4 site=lynx again; reinstate;"
    "restart days=4 site=lynx attempt=1 onwards; ingest days=4 site=lynx attempt=1",
)


def test_each_version_of_a_field_comes_and_goes_in_its_turn():
    assert_agree(*HISTORIES)


def test_a_field_that_is_reinstated_beside_the_same_bytes_is_not_withdrawn_with_those():
    history = "ingest days=2 site=orca; withdraw; ingest days=2 site=lynx again; reinstate"
    endings = "withdraw site=lynx", "release site=lynx", "copy site=orca; release site=lynx"
    assert_agree(*(f"{history}; {ending}" for ending in endings))
