from cubelake.flow.stragglers import Stragglers


def late(stragglers, node, *starts):
    for began in starts:
        stragglers.note(node, began, began + 0.2, 0.1, finished=False)


def test_one_queue_of_late_calls_is_not_enough():
    stragglers = Stragglers()
    late(stragglers, "a", 1, 1.01, 1.02, 1.03, 2)
    assert stragglers.worst(2.3) == []
    stragglers.note("a", 2.3, 2.31, 0.1, finished=True)
    late(stragglers, "a", 3)
    assert stragglers.worst(3.3) == []


def test_a_slow_node_is_tried_again_ever_more_seldom():
    stragglers = Stragglers()
    late(stragglers, "a", 1, 2)
    stragglers.note("a", 2.5, 2.51, 0.1, finished=False)
    late(stragglers, "a", 3)
    assert [stragglers.worst(now) for now in (4, 4.5)] == [["a"], []]
    late(stragglers, "a", 5)
    assert [stragglers.worst(now) for now in (7, 7.5)] == [["a"], []]


def test_one_node_at_most_is_gone_round_and_none_of_a_busy_site():
    stragglers = Stragglers()
    for node, expected in (("a", ["a"]), ("b", ["a"]), ("c", [])):
        late(stragglers, node, 1, 2, 3)
        assert stragglers.worst(3.5) == expected


def test_the_disks_of_one_silent_node_are_no_busy_site():
    stragglers, disks = Stragglers(lambda disk: disk[0]), [f"a{number}" for number in range(12)]
    for disk in [*disks, "b1"]:
        late(stragglers, disk, 1, 2, 3)
    assert stragglers.worst(3.5) == disks
