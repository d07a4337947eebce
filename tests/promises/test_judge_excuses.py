"""A fault should excuse only what it can cause, where and while it can."""

import pytest

from checks.promises import record as r
from checks.promises.judge import History
from checks.promises.judge.refusals import has_a_cause
from checks.promises.judge.simulations.mistakes import judge_mistakes
from cubelake.errors import Missing
from tests.promises import test_judge_slips as slips
from tests.promises.test_judge import download, rules, sent  # noqa: F401

RUN = r.Run(seed=0, expver="test", sites=["orca", "lynx"], start=0, seconds=60, wall_offset=0)
KEYS = [r.Key(1, 1, param, 0) for param in (167, 151)]


def one_node(site, start, end):
    return r.Fault(kind="kill", targets=[site, f"{site}-node-1"], start=start, end=end)


def cut(start, end):
    return r.Fault(kind="cut-link", targets=["orca", "lynx"], start=start, end=end, outage=True)


def mend(at, kind, **more):
    return r.Mend(start=at, end=at + 1, run=0, kind=kind, day=0, site="orca", **more)


def mistakes(*entries, delivered=(), missing):
    digests = [r.digest(message) for message in delivered]
    read = r.MendedRead(
        start=40, end=41, run=0, entry="lynx", keys=KEYS, digests=digests, missing=[missing]
    )
    saved = mend(10, "save", messages={167: b"one", 151: b"two"})
    return [one.rule for one in judge_mistakes(History([RUN, saved, *entries, read]))]


def gap(params, reason):
    key = {"generation": "1", "realization": "1", "param": params, "date": r.date_text(0)}
    return Missing(key, reason, None, "orca")


def test_the_loss_of_one_node_parts_no_sites():
    assert not one_node("orca", 0, 5).may_part("orca", "lynx")


def test_a_wrong_clock_parts_no_sites():
    gateway = ["orca", "orca-gateway-1"]
    jump = r.Fault(kind="clock-jump", targets=gateway, start=0, end=5, leaves_calls=True)
    assert not jump.may_part("orca", "lynx")


def test_one_nodes_restart_does_not_explain_a_silent_site_afterwards():
    late = download(20, gap="unreachable", site="lynx")
    assert not has_a_cause(History([RUN, one_node("lynx", 0, 5), late]), late)


def test_one_node_hides_fields_only_once_two_others_have_lost_theirs():
    late, nodes = download(20, gap="unreachable", site="lynx"), ["lynx-node-2", "lynx-node-3"]
    for lost in 1, 2:
        targets = ["lynx", *nodes[:lost]]
        loss = r.Fault(kind="empty-disk", targets=targets, start=-30, end=-25, destroys=True)
        history = History([RUN, loss, one_node("lynx", 18, 25), late])
        assert has_a_cause(history, late) == (lost == 2)


@pytest.mark.parametrize(("rolled_back", "is_excused"), [(12, True), (9, False)])
def test_one_node_may_hide_only_steps_that_were_sent_before_a_rollback(rolled_back, is_excused):
    targets, terms = ["orca", "orca-node-2"], {"outage": True, "destroys": True}
    back = r.Fault(kind="old-machine", targets=targets, start=5, end=rolled_back, **terms)
    read = slips.download(35, [], slips.gap(KEYS[0], "unreachable"))
    mended = r.MendedRead(start=35, end=36, run=0, entry="orca", keys=KEYS, missing=read.missing)
    message = r.Message(stream=0, key=KEYS[0], decoy=False, grib=b"")
    saved = [slips.STREAM, message, slips.write(10, "saved"), mend(10, "save")]
    history = History([RUN, *saved, back, one_node("orca", 25, 40)])
    assert [has_a_cause(history, call) for call in (read, mended)] == [is_excused] * 2


def test_half_a_step_is_found_though_the_rest_is_called_unreachable():
    assert mistakes(delivered=[b"one"], missing=gap("151", "unreachable"))


def test_a_fault_at_another_site_does_not_excuse_a_lost_snapshot(rules):  # noqa: F811
    slow = download(100, gap="expired", first_values=101, end=120)
    assert rules(slow, one_node("lynx", 105, 106)) == {"a step expires early"}


def test_a_fault_at_another_site_does_not_excuse_a_revoked_token(rules):  # noqa: F811
    revoke = r.Revoke(start=20, end=21, subject="ana", site="orca")
    knock = r.Knock(start=500, end=501, subject="ana", gateway="orca-gateway-1", site="orca")
    assert rules(revoke, one_node("lynx", 495, 496), knock) == {"a revoked token works"}


@pytest.mark.parametrize(("cut_at", "is_excused"), [(10, True), (100, False)])
def test_a_cut_excuses_a_revoked_token_only_if_it_kept_the_news_out(rules, cut_at, is_excused):  # noqa: F811
    revoke = r.Revoke(start=20, end=21, subject="ana", site="orca")
    knock = r.Knock(start=500, end=501, subject="ana", gateway="lynx-gateway-1", site="lynx")
    assert (not rules(revoke, cut(cut_at, 600), knock)) == is_excused


def freed_and_reinstated(*faults):
    calls = mend(20, "free", free_at=900.0), mend(30, "reinstate")
    return mistakes(*calls, *faults, missing=gap("167/151", "withdrawn"))


def test_a_reinstatement_that_does_nothing_is_found():
    assert freed_and_reinstated() == ["a reinstatement brings back too much or too little"]


def test_a_later_clock_fault_elsewhere_does_not_excuse_that():
    assert freed_and_reinstated(r.Fault(kind="clock-jump", targets=["lynx"], start=50, end=55))
