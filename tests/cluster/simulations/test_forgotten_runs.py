"""What subscribers and readers get of a run whose expired stream a site has forgotten."""

import time

import pytest

import cubelake
from tests.lake import BOX, Simulation
from tests.skipping import BELIEVE_SKIPS, BRIEF, SkippingCluster

PRIVATE, COPIED, WITHDRAWN, PUBLISHED, GONE, SECRET, AWAITED, BY_NAME = (
    Simulation(f"f00{n}") for n in range(8)
)
GONE_NAME, SECRET_NAME, AWAITED_NAME = "gone", "secret", "awaited"
AGAIN, AGAIN_NAME = Simulation("f008"), "again"
REMEMBER_ONE = """
from cubelake.catalog.rules import forgetting
forgetting.SPENT_KEPT = forgetting.FORGOTTEN_AT_ONCE = 1
"""


class ForgetfulCluster(SkippingCluster):
    """Its sites remember one expired stream, not a thousand."""

    hook = BELIEVE_SKIPS + REMEMBER_ONE


def hear(lake, followed):
    """Returns what is new to a named cursor, and moves it."""
    heard = []
    for event in lake.subscribe(followed, cursor="analyst", timeout=0):
        heard.append((event.kind, event.key.get("date")))
        event.ack()
    return heard


def named(run):
    return {"expver": run.expver}


def wait_until_forgotten(orca, runs):
    """Has other runs expire. It asserts nothing, lest its failure pass for an expected one."""
    for number in range(100):
        orca.ingest(Simulation(f"{number:04d}").field(0), expires="1s")
        requests = (run.request([0], site="orca", feature=BOX) for run in runs)
        answers = (orca.extract(request, partial=True) for request in requests)
        if all({one.reason for one in answer.missing} == {"absent"} for answer in answers):
            return
        time.sleep(1)
    raise TimeoutError("the runs were never forgotten")


@pytest.fixture(scope="module")
def orca(make_module_cluster):
    """A site that has forgotten what it may of each run's first days, which a cursor had heard."""
    settings = {"seal_after": 0.5, "keep_aside": 1.0}
    cluster = make_module_cluster(ForgetfulCluster, ("orca", "lynx"), settings=settings)
    orca = cluster.connect("orca")
    orca.ingest(WITHDRAWN.steps([0, 1]))
    orca.ingest(WITHDRAWN.steps([2]), "lynx")
    orca.ingest(PRIVATE.steps([0, 1]), project="p1", expires=BRIEF)
    orca.ingest(PUBLISHED.steps([0, 1]), project="p1", expires=BRIEF)
    orca.publish(named(PUBLISHED))
    orca.ingest(COPIED.steps([0, 1]), expires=BRIEF)
    orca.copy(named(COPIED), to="lynx", expires="1y")
    orca.ingest(SECRET.steps([0]), stream=SECRET_NAME, project="p1", expires=BRIEF)
    orca.ingest(GONE.steps([0]), stream=GONE_NAME)
    (orca.before_withdrawal,) = orca.subscribe(GONE_NAME, timeout=0)
    orca.ingest(AGAIN.steps([0]), stream=AGAIN_NAME)
    orca.withdraw(AGAIN_NAME, reason="wrong forcing", free=True)
    orca.ingest(AWAITED.steps([0]))
    orca.ingest(BY_NAME.steps([0]), stream=AWAITED_NAME)
    for followed in AWAITED_NAME, *map(named, (PRIVATE, COPIED, WITHDRAWN, PUBLISHED, AWAITED)):
        hear(orca, followed)
    orca.withdraw(AWAITED_NAME, reason="wrong forcing", free=True)
    orca.withdraw(named(AWAITED), reason="wrong forcing", free=True)
    orca.withdraw(
        named(WITHDRAWN) | {"date": "19900101/19900102"}, reason="wrong forcing", free=True
    )
    orca.withdraw(GONE_NAME, reason="wrong forcing", free=True)
    cluster.expire_brief_steps()
    wait_until_forgotten(orca, [PRIVATE, PUBLISHED, GONE, AGAIN, SECRET])
    return orca


def test_a_cursor_gets_every_new_step_of_a_projects_run(orca):
    orca.ingest(PRIVATE.steps([2, 3, 4]), project="p1")
    assert hear(orca, named(PRIVATE)) == [("step", f"1990010{day}") for day in (3, 4, 5)]


def test_a_copy_is_not_announced_long_after_its_original_expired(orca):
    assert hear(orca, named(COPIED)) == []


def test_a_late_subscriber_hears_that_its_steps_were_withdrawn(orca):
    assert {kind for kind, _ in hear(orca, named(WITHDRAWN))} == {"withdrawn"}


def test_a_published_run_stays_published(orca):
    orca.ingest(PUBLISHED.steps([2]), project="p1")
    outsider = orca.with_token(orca.issue_token("outsider", "read")["token"])
    assert not outsider.extract(PUBLISHED.request([2], feature=BOX), partial=True).missing


@pytest.mark.parametrize("followed", [named(AWAITED), AWAITED_NAME], ids=["selector", "name"])
def test_a_cursor_hears_that_a_whole_run_was_withdrawn(orca, followed):
    assert hear(orca, followed) == [("withdrawn", "19900101")]


@pytest.mark.parametrize("followed", [named(GONE), GONE_NAME], ids=["selector", "name"])
def test_a_position_from_before_forgotten_withdrawals_is_refused_with_a_way_on(orca, followed):
    with pytest.raises(cubelake.Conflict, match="'gone' has expired and been forgotten") as refusal:
        list(orca.subscribe(followed, after=orca.before_withdrawal.position, timeout=0))
    assert not list(orca.subscribe(GONE_NAME, after=str(refusal.value).split()[-1], timeout=0))


def test_a_forgotten_withdrawal_never_passes_for_a_step(orca):
    with pytest.raises(cubelake.Conflict, match="with withdrawals"):
        list(orca.subscribe(GONE_NAME, after=1, timeout=0))
    for start in 0, 2:
        assert not list(orca.subscribe(GONE_NAME, after=start, timeout=0))
    orca.ingest(AGAIN.steps([1, 2]), stream=AGAIN_NAME)
    for terms in {}, {"after": 2}, {"cursor": "new"}:
        events = orca.subscribe(AGAIN_NAME, timeout=0, **terms)
        assert [(e.sequence, e.key["date"]) for e in events] == [(3, "19900102"), (4, "19900103")]


def test_only_its_project_can_tell_that_a_private_run_was_forgotten(orca):
    outsider = orca.with_token(orca.issue_token("stranger", "read")["token"])
    assert len(list(orca.subscribe(SECRET_NAME, timeout=0))) == 1
    with pytest.warns(UserWarning, match="no site has a simulation"):
        assert not list(outsider.subscribe(SECRET_NAME, timeout=0))
