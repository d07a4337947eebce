"""What a returning site hides and calls mixed, in the simulator."""

from cubelake.simulations import kept_digests
from tests.simulations.test_model_histories import assert_agree, python


def test_only_other_bytes_hide_a_field_or_mix_its_step():
    done = python("-m", "tests.simulations.simulated", "tests.simulations.cut_scenarios")
    assert done.returncode == 0, done.stdout + done.stderr


def test_a_withdrawn_fields_bytes_mix_nothing_that_the_silent_site_adds():
    assert_agree(
        "ingest members=2 params=167 days=2 site=lynx; withdraw members=2 params=167 days=2;"
        "cut site=orca; ingest members=2 params=167 days=2 site=orca attempt=2 again;"
        "ingest members=2 params=165 days=2 site=lynx; heal"
    )


def test_a_busy_run_pushes_out_only_its_own_oldest_digests(monkeypatch):
    monkeypatch.setattr(kept_digests, "MOST_KEPT", 4)
    digests, kept = [bytes([label]) + bytes(15) for label in range(6)], {}
    for label, name in enumerate(["quiet", *["busy"] * 5]):
        kept_digests.keep(kept, name, kept_digests.pack([(label, digests[label])]))
    found = {name: kept_digests.look_up(own, [*range(6)]) for name, own in kept.items()}
    assert found == {"quiet": {0: digests[0]}, "busy": {at: digests[at] for at in (3, 4, 5)}}
