from cubelake.frontends.conversion.turns import Turn, Turns


def joined(turns, *entries):
    made = [Turn(subject, large, None) for subject, large in entries]
    for turn in made:
        turns.join(turn)
    return made


def test_large_jobs_leave_workers_for_small_ones():
    turns = Turns(4)
    large = joined(turns, *[(name, True) for name in ("ana", "ana", "bob", "cleo")])
    assert turns.start() == [large[0], large[2]]
    small = joined(turns, ("ana", False), ("dan", False))
    assert turns.start() == small[::-1]
    turns.leave(large[0])
    assert turns.start() == [large[3]]


def test_a_flood_of_small_jobs_does_not_keep_another_subject_waiting():
    turns = Turns(3)
    flood = joined(turns, *[("ana", False)] * 50)
    assert turns.start() == flood[:2]
    bob, cleo = joined(turns, ("bob", False), ("cleo", False))
    assert turns.start() == [bob]
    turns.leave(flood[0])
    assert turns.start() == [cleo]


def test_subjects_take_turns_and_large_jobs_are_not_starved():
    turns = Turns(2)
    joined(turns, *[(name, False) for name in ("ana", "bob", "cleo")] * 5, ("dan", True))
    running, order = turns.start(), []
    while running:
        order.append(running[0].subject)
        turns.leave(running.pop(0))
        running += turns.start()
    assert order[:7] == ["ana", "bob", "cleo", "dan", "ana", "bob", "cleo"] and len(order) == 16


def test_a_job_can_leave_while_it_waits():
    turns = Turns(2)
    jobs = joined(turns, *[("ana", True)] * 2)
    turns.start()
    turns.leave(jobs[1])
    turns.leave(jobs[0])
    assert turns.start() == []
