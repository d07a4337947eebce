"""A declaration has one outcome, though its series have no readable field."""

from tests.simulations.test_model_histories import assert_agree

OWN, OTHER = "members=1 params=167", "members=2 params=165"
STEP = f"{OWN} days=1 site=orca"
ENDINGS = [
    "",
    f"part {STEP} attempt=1 part=0",
    f"ingest {STEP}; withdraw {OWN}",
    f"ingest {STEP} expires=1; wait",
    f"ingest {STEP} attempt=1; restart {STEP} attempt=2",
    f"ingest {STEP}; copy {OWN} site=lynx; release {STEP}; cut site=lynx",
    f"ingest {STEP}; cut site=orca",
    f"ingest {STEP}; withdraw {OWN}; close site=orca",
]


def test_it_is_taken_if_a_site_that_answers_has_ever_saved_one_of_the_series():
    begin = f"ingest {OTHER} days=1 site=lynx"
    assert_agree(*("; ".join(filter(None, [begin, one, f"declare {OWN}"])) for one in ENDINGS))
