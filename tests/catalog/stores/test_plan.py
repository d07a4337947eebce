from cubelake.catalog.supervisor.calls import DirectoryState
from cubelake.catalog.supervisor.plan import FoundCluster, ResumeCluster, Wait, make_plan
from cubelake.catalog.supervisor.raft_log import RaftLog

EMPTY = DirectoryState("", None)
ANEW = FoundCluster(["a", "b", "c"])


def member(id, index, *, term=2, voters=(1, 2, 3), after=None, cluster=1, obstacle=None):
    log = RaftLog(
        cluster, id, term, index, index - 1, frozenset(voters), frozenset(after or voters)
    )
    return DirectoryState("", log, obstacle)


def plan(*surveys, attempt=0):
    return make_plan(dict(zip("abc", surveys, strict=True)), attempt)


def test_the_most_advanced_starts_first_with_one_other():
    surveys = member(1, 10), member(2, 30), member(3, 20)
    assert plan(*surveys) == ResumeCluster(["b", "c"])
    assert plan(*surveys, attempt=1) == ResumeCluster(["b", "a"])


def test_a_later_term_beats_a_longer_log():
    deposed = DirectoryState(
        "", RaftLog(1, 1, 2, 99, 5, frozenset({1, 2, 3}), frozenset({1, 2, 3}))
    )
    assert plan(deposed, member(2, 9, term=3), EMPTY) == ResumeCluster(["b", "a"])


def test_two_unusable_directories_mean_a_new_cluster():
    assert plan(EMPTY, EMPTY, EMPTY) == plan(member(1, 10), EMPTY, EMPTY) == ANEW
    retired = member(2, 5)
    assert plan(member(1, 10, voters=(1, 3, 4)), retired, EMPTY) == ANEW


def test_a_directory_of_an_earlier_cluster_is_ignored():
    earlier = member(1, 999, term=9, cluster=2)
    assert plan(earlier, member(2, 10), member(3, 11)) == ResumeCluster(["c", "b"])


def test_a_learner_is_no_partner():
    two = {"voters": (1, 2)}
    assert plan(member(1, 10, **two), member(2, 9, **two), member(4, 10, **two)) == ResumeCluster(
        ["a", "b"]
    )
    assert plan(member(1, 10, **two), EMPTY, member(4, 10, **two)) == ANEW


def test_a_member_that_is_being_removed_or_promoted_is_no_partner():
    for change in ({"after": (1, 2)}, {"voters": (1, 2), "after": (1, 2, 3)}):
        surveys = member(1, 10, **change), member(2, 8), member(3, 9)
        assert plan(*surveys) == ResumeCluster(["a", "b"])


def test_a_full_disk_is_worked_around_or_waited_for_but_never_wiped():
    full = member(1, 10, obstacle="full")
    assert plan(full, member(2, 10), member(3, 5)) == ResumeCluster(["b", "c"])
    assert plan(full, member(2, 5), member(3, 5)) == Wait("a: full")
    assert plan(full, member(2, 10), EMPTY) == Wait("a: full")
    assert plan(DirectoryState("", None, "full"), EMPTY, EMPTY) == FoundCluster(["b", "c"])
