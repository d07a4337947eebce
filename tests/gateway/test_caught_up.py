"""When a mirror may say that it has caught up."""

from cubelake.gateway.replication.caught_up import CaughtUp
from tests.as_a_user import open_bug


@open_bug(2861)
def test_it_advances_though_one_source_releases_faster_than_another_answers():
    caught_up = CaughtUp(["near", "far"])
    for second in range(1, 20):
        caught_up.note_release("near", second)
        caught_up.note_whole_pass("near", second, second)
        if second % 2 == 0:
            caught_up.note_whole_pass("far", second - 2, second - 2)
    assert caught_up.time(20, 20)
