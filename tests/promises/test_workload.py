"""What the promise check's writers ask of the lake."""

import random
from types import SimpleNamespace

from checks.promises import record as r
from checks.promises.workload import changes, fields


def test_the_workload_never_narrows_a_reinstatement(monkeypatch):
    monkeypatch.setattr(fields, "make_field", lambda *_: b"")
    sites, selectors, reinstatements = ["kestrel", "orca", "lynx"], [], []
    lakes = dict.fromkeys(sites, SimpleNamespace(reinstate=selectors.append))
    clients = SimpleNamespace(lakes=lakes, pick_entry=lambda dice: dice.choice(sites))
    own = {"expver": "q001", "generation": 1, "realization": 1, "name": None, "project": None}
    simulation = r.Simulation(id=0, moves=True, restarts=True, roams=True, **own)
    for seed in range(300):
        author = changes.Author(clients, random.Random(seed), changes.Running(simulation))
        made = [author.next_change() for _ in range(60)]
        reinstatements += [change for change in made if change.kind == "reinstatement"]
    for change in reinstatements:
        changes._send_once(clients, simulation, change)
    assert {tuple(selector) for selector in selectors} == {(*simulation.selector(), "date")}
    assert any(one.added for one in reinstatements)
