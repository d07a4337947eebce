"""A step whose fields lie at two sites leaves answers all at once."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from tests.lake import PARAMS, Simulation


def test_no_read_has_half_of_a_step_that_is_being_withdrawn(make_cluster):
    cluster = make_cluster(sites=["kestrel", "lynx"], nodes=1, copies=1)
    lake, run, counts = cluster.connect("kestrel"), Simulation("h001"), set()
    lake.ingest(run.steps(range(4)))
    lake.ingest(Simulation("h001", seed=1).steps(range(4), ["2t"]), site="lynx", replace=True)
    cluster.links.set("kestrel", "lynx", delay=0.1)

    def read_during(withdrawal, day):
        while not withdrawal.done():
            counts.add(len(list(lake.download(run.request([day]), partial=True).messages())))

    with ThreadPoolExecutor() as pool:
        for day in range(4):
            withdrawal = pool.submit(lake.withdraw, run.request([day]), "bad")
            list(pool.map(read_during, [withdrawal] * 3, [day] * 3))
            withdrawal.result()
    assert 1 not in counts


def test_answers_and_their_snapshots_have_whole_steps_while_two_sites_give_orders(make_cluster):
    cluster = make_cluster(sites=["kestrel", "lynx"], nodes=1, copies=1)
    lakes, run = [*map(cluster.connect, ["kestrel", "lynx"])], Simulation("h002")
    for lake, param in zip(lakes, PARAMS, strict=True):
        lake.ingest(run.steps(range(12), [param]))
    lakes[0].copy(run.request(range(0, 12, 3)), "lynx")
    cluster.links.set("kestrel", "lynx", delay=0.03)

    def change(day):
        lakes[day % 2].withdraw(run.request([day]), "bad")
        lakes[day % 3 % 2].reinstate(run.request([day]))

    def read(lake):
        while not all(one.done() for one in changes):
            answer = lake.download(run.request(range(12)), partial=True)
            again = lake.download(run.request(range(12)), partial=True, as_of=answer.snapshot)
            fields = set(map(bytes, answer.messages()))
            assert set(map(bytes, again.messages())) == fields
            assert {one.reason for one in answer.missing} <= {"withdrawn"}
            assert all(len({run.field(d, p) in fields for p in PARAMS}) == 1 for d in range(12))

    with ThreadPoolExecutor(4) as writers, ThreadPoolExecutor() as readers:
        changes = [writers.submit(change, day) for day in range(12)]
        list(readers.map(read, lakes * 2))
        assert not any(one.exception() for one in changes)
    run.check_readable(lakes[0], range(12))


def test_a_copied_step_has_no_rival_while_it_is_being_corrected(make_cluster):
    cluster = make_cluster(sites=["orca", "lynx", "kestrel"], nodes=1, copies=1)
    orca, kestrel = cluster.connect("orca"), cluster.connect("kestrel")
    for pair in itertools.combinations(["orca", "lynx", "kestrel"], 2):
        cluster.links.set(*pair, delay=0.04)

    def read(run, pause):
        time.sleep(pause)
        return frozenset(map(bytes, kestrel.download(run.request([0])).messages()))

    for number, terms in enumerate([{"replace": True}, {"attempt": 1}] * 2):
        old, new = (Simulation(f"h10{number}", seed=seed) for seed in (0, 1))
        orca.ingest(old.steps([0]), "lynx")
        orca.copy({"expver": old.expver}, "orca")
        with ThreadPoolExecutor(20) as readers:
            answers = readers.map(read, [old] * 20, [0.02 * turn for turn in range(20)])
            orca.ingest(new.steps([0]), **terms)
        assert set(answers) <= {frozenset(run.field(0, p) for p in PARAMS) for run in (old, new)}


def test_a_snapshot_gains_no_withdrawn_field_while_the_site_that_gave_the_order_is_down(
    make_cluster,
):
    cluster = make_cluster(sites=["kestrel", "lynx"], nodes=1, copies=1)
    kestrel, lynx, run = cluster.connect("kestrel"), cluster.connect("lynx"), Simulation("h003")
    lynx.ingest(run.steps([0, 1]))
    lynx.copy({"expver": run.expver}, "kestrel")
    cluster.links.set("kestrel", "lynx", delay=0.3)
    request, snapshots = run.request([0, 1], area="50/0/20/30"), {}

    def read_during(withdrawal, pause):
        time.sleep(pause)
        while not withdrawal.done():
            result = lynx.extract(request, partial=True)
            snapshots[result.snapshot] = len(list(result.fields()))

    with ThreadPoolExecutor(5) as pool:
        withdrawal = pool.submit(kestrel.withdraw, run.request([1]), "bad")
        list(pool.map(read_during, [withdrawal] * 4, [0, 0.15, 0.3, 0.45]))
    assert withdrawal.result().steps
    cluster.links.set("kestrel", "lynx", delay=0)
    cluster.kill(*cluster.names("kestrel", "gateway"))
    for snapshot, count in snapshots.items():
        again = lynx.extract(request, partial=True, as_of=snapshot)
        assert len(list(again.fields())) in (0, count)
