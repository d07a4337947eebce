from cubelake.flow.stragglers import Stragglers


def late(stragglers, node, *starts):
    for began in starts:
        stragglers.note(node, began, began + 0.2, 0.1, finished=False)


def test_one_queue_of_late_calls_is_not_enough():
    stragglers = Stragglers()
    late(stragglers, "a", 1, 1.01, 1.02, 1.03, 2)
    assert stragglers.worst(2.3) is None
    stragglers.note("a", 2.3, 2.31, 0.1, finished=True)
    late(stragglers, "a", 3)
    assert stragglers.worst(3.3) is None


def test_a_slow_node_is_tried_again_ever_more_seldom():
    stragglers = Stragglers()
    late(stragglers, "a", 1, 2)
    stragglers.note("a", 2.5, 2.51, 0.1, finished=False)
    late(stragglers, "a", 3)
    assert [stragglers.worst(now) for now in (4, 4.5)] == ["a", None]
    late(stragglers, "a", 5)
    assert [stragglers.worst(now) for now in (7, 7.5)] == ["a", None]


def test_one_node_at_most_is_gone_round_and_none_of_a_busy_site():
    stragglers = Stragglers()
    for node, expected in (("a", "a"), ("b", "a"), ("c", None)):
        late(stragglers, node, 1, 2, 3)
        assert stragglers.worst(3.5) == expected
