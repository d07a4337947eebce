"""A step that is sent in parts is whole or absent, for each member and in its run's project."""

import time

import pytest

import cubelake
from tests.cluster.simulations.test_attempts import versions
from tests.cluster.simulations.test_jobs import THIRD, held, of_members
from tests.cluster.simulations.test_simulations import send
from tests.lake import PARAMS, Simulation, eventually


@pytest.fixture
def lake(shared_cluster):
    return shared_cluster.connect("orca")


def part(lake, fields, number, **terms):
    (step,) = lake.ingest(fields, part=number, of=2, **{"attempt": 1} | terms).steps
    return step.status


def acting(lake, role, site=None, *projects):
    return lake.with_token(lake.issue_token("ana", role, site, projects=projects)["token"])


def test_a_part_that_names_no_attempt_is_refused(lake):
    with pytest.raises(cubelake.BadRequest, match="must name its `attempt`"):
        lake.ingest(Simulation("p001").steps([0]), part=0, of=2)
    with pytest.raises(cubelake.BadRequest, match="must name its `attempt`"):
        send(lake, Simulation("p001"), 0, part=0, of=2)


@pytest.mark.parametrize(("expver", "attempt"), [("p002", 0), ("p003", 1)])
def test_each_members_step_waits_for_its_own_parts(lake, expver, attempt):
    run = Simulation(expver)

    def send_part(day, member, number):
        with lake.step(part=number, of=2, attempt=attempt) as step:
            step.put(*of_members(run, [member], [day], [PARAMS[number]]))
        return step.receipt.steps[0].status

    assert [send_part(0, 1, 0), send_part(0, 1, 1)] == ["pending", "saved"]
    assert [send_part(0, 2, 0), send_part(1, 1, 0), send_part(1, 2, 1)] == ["pending"] * 3
    assert held(lake, run) == set(of_members(run, [1], [0]))
    assert [send_part(0, 2, 1), send_part(1, 2, 0), send_part(1, 1, 1)] == ["saved"] * 3
    assert held(lake, run) == set(of_members(run, [1, 2], [0, 1]))


@pytest.mark.parametrize(("expver", "project"), [("p030", None), ("p031", "ice")])
def test_the_controls_part_joins_the_members_though_their_default_names_differ(
    lake, expver, project
):
    run, keys = Simulation(expver), [{"type": "cf", "number": 0}, {"type": "pf", "number": 1}]
    terms = {"of": 2, "attempt": 1, "project": project}
    told = [lake.ingest(run.field(0), part=n, set=own, **terms) for n, own in enumerate(keys)]
    assert [[step.status for step in one.steps] for one in told] == [["pending"], ["saved"] * 2]
    request = run.request([0], ["2t"], type="cf/pf", number="all")
    assert sorted(key["type"] for key in lake.keys(request)) == ["cf", "pf"]
    assert len(list(acting(lake, "read").keys(request, partial=True))) == (0 if project else 2)


def test_the_controls_own_job_does_not_join_the_members_job(lake):
    run, control = Simulation("p034"), {"type": "cf", "number": 0}
    assert part(lake, run.field(0), 0, set=control) == "pending"
    assert part(lake, run.steps([0]), 1, set={"type": "pf", "number": 2}) == "pending"
    assert part(lake, run.field(0, "msl"), 1, set=control) == "saved"
    assert part(lake, run.steps([0]), 0, set={"type": "pf", "number": 1}) == "saved"


def test_realizations_under_one_name_may_have_their_own_jobs_or_share_a_step(lake):
    run = Simulation("p032")

    def send_part(fields, number, realization):
        return part(lake, fields, number, stream="p032", set={"realization": realization})

    assert [send_part(run.field(0, PARAMS[n]), n, n + 1) for n in (0, 1)] == ["pending"] * 2
    assert [send_part(run.field(0, PARAMS[n]), n, 2 - n) for n in (0, 1)] == ["saved"] * 2
    assert [send_part(run.steps([1]), n, n + 1) for n in (0, 1)] == ["pending", "saved"]


def test_a_dry_run_of_a_higher_attempts_part_is_pending_as_the_part_would_be(lake):
    old, new = versions("p033")
    lake.ingest(old.steps([0]), attempt=1)
    assert [part(lake, new.field(0), 0, attempt=2, dry_run=dry) for dry in (True, False)] == [
        "pending"
    ] * 2


def test_writers_may_share_a_step_by_member(lake):
    run = Simulation("p004")
    halves = of_members(run, [1, 2], [0]), of_members(run, [3], [0])
    assert [part(lake, own, n) for n, own in enumerate(halves)] == ["pending", "saved"]
    assert part(lake, halves[0], 0) == "replayed"
    with pytest.raises(cubelake.Conflict, match="without `part`"):
        part(lake, of_members(run, [3, 4], [0]), 1)
    assert held(lake, run) == {*halves[0], *halves[1]}


def of_ensemble(run, member, param):
    """Member 0 is the control, which has a type of its own and no number."""
    keys = {"type": "pf", "number": str(member)} if member else {"type": "cf"}
    return run.field(0, param), keys | {"step": "0"}


@pytest.mark.parametrize(("expver", "kind"), [("p011", "od"), ("p012", "rd")])
def test_a_control_shares_a_step_with_members_as_any_member_does(lake, expver, kind):
    run = Simulation(expver)

    def send_part(member, param, number, attempt):
        fields, keys = of_ensemble(run, member, param)
        keys |= {"class": kind}
        return part(lake, fields, number, attempt=attempt, stream=f"ens-{expver}", set=keys)

    assert [send_part(0, "2t", 0, 1), send_part(1, "msl", 1, 1)] == ["pending"] * 2
    assert [send_part(0, "2t", 0, 2), send_part(1, "2t", 1, 2)] == ["pending", "saved"]


def test_a_dead_jobs_part_makes_no_step_with_a_part_of_its_restart(lake):
    old, new = versions("p013")
    assert [part(lake, old.field(0, PARAMS[n]), n) for n in (0, 1)] == ["pending", "saved"]
    assert part(lake, old.field(1, PARAMS[0]), 0) == "pending"
    assert part(lake, new.field(1, PARAMS[1]), 1, attempt=2) == "pending"
    assert not list(lake.keys(new.request([1]), partial=True))
    assert part(lake, new.field(1, PARAMS[0]), 0, attempt=2) == "saved"
    old.check_readable(lake, [0])
    new.check_readable(lake, [1])


def test_a_replaced_jobs_part_is_refused_and_hides_no_step_of_the_restart(shared_cluster):
    runs = versions("p014")
    jobs = [[shared_cluster.connect("orca") for _ in PARAMS] for _ in runs]

    def write(attempt, day, numbers=(0, 1), **terms):
        for n in numbers:
            terms |= {"part": n, "of": 2, "attempt": attempt}
            send(jobs[attempt][n], runs[attempt], day, [PARAMS[n]], **terms)

    for day in 0, 1:
        write(0, day)
    runs[1].restart(jobs[1][0], 1, attempt=1)
    for day in 1, 2, 3:
        write(1, day)
    with pytest.raises(cubelake.Conflict, match="has replaced this job"):
        write(0, 2, [0])
    runs[0].check_readable(jobs[0][0], [0])
    runs[1].check_readable(jobs[0][0], [1, 2, 3])


def test_variables_that_are_added_in_parts_hide_none_of_a_run_with_no_number(lake):
    run = Simulation("p005")
    lake.ingest(run.steps([0], THIRD))
    assert [part(lake, run.field(0, PARAMS[n]), n) for n in (0, 1)] == ["pending", "saved"]
    run.check_readable(lake, [0], [*PARAMS, *THIRD])


def test_a_part_that_is_sent_again_lengthens_the_steps_expiry(lake):
    run = Simulation("p006")
    assert {part(lake, run.field(0), 0, expires=one) for one in ("1d", "1y", "2d")} == {"pending"}
    (step,) = lake.ingest(run.field(0, "msl"), part=1, of=2, attempt=1, expires="1d").steps
    assert step.expires > time.time() + 360 * 86400


@pytest.mark.parametrize(
    ("expver", "order"),
    [("p007", ["00p", "01", "11", "10p"]), ("p008", ["10", "11", "00p", "01"])],
    ids=["one writer is ahead", "only the slower names it"],
)
def test_parts_that_come_before_a_projects_first_step_is_whole_are_its_too(lake, expver, order):
    run = Simulation(expver)
    for number, day, *named in order:
        field = run.field(int(day), PARAMS[int(number)])
        part(lake, field, int(number), project=named[0] if named else None)
    run.check_readable(acting(lake, "read", None, "p"), [0, 1])
    assert not list(acting(lake, "read").keys({"expver": expver}))


def coupled(lake, run, day, order=(0, 1), **terms):
    """The two parts have keys of different default names."""
    for number in order:
        keys, field = {"stream": ("clte", "wave")[number]}, run.field(day, PARAMS[number])
        status = part(lake, field, number, stream=f"coupled-{run.expver}", set=keys, **terms)
    return status


@pytest.mark.parametrize(("expver", "site"), [("p009", "orca"), ("p010", "lynx")])
def test_a_restart_of_a_projects_coupled_run_replaces_all_its_parts(lake, expver, site):
    old, new = versions(expver)
    for day in range(3):
        coupled(lake, old, day, project="p")
    lake.restart({"source": f"coupled-{expver}", "date": "19900102/to/.."}, 2, site=site)
    assert coupled(lake, new, 1, site=site, attempt=2) == "saved"
    assert len(list(lake.keys({"expver": expver}))) == 4


def test_a_coupled_run_that_moves_behind_a_cut_stays_private(make_cluster):
    cluster, run = make_cluster(sites=["orca", "lynx"]), Simulation()
    orca, lynx = (acting(cluster.connect(s), "write", s, "p") for s in ("orca", "lynx"))
    outsider = acting(cluster.connect("lynx"), "read")
    colleague = acting(cluster.connect("lynx"), "read", None, "p")
    orca.ingest(Simulation("0002").steps([0]), project="p")
    cluster.links.cut("orca", "lynx")
    coupled(orca, run, 0, project="p")
    assert [coupled(lynx, run, 1, project="p"), coupled(lynx, run, 2, (1, 0))] == ["saved"] * 2
    assert not list(outsider.keys({"expver": "0001"}, partial=True))
    cluster.links.heal("orca", "lynx")
    eventually(lambda: len(list(colleague.keys({"expver": "0001"}, partial=True))) == 6)
    assert not list(outsider.keys({"expver": "0001"}, partial=True))
