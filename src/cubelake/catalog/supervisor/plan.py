"""What to do with a cluster that has no quorum, given every member's directory. No I/O.

An acknowledged write is in a majority of the logs, so it survives any one
directory being lost or old, and the most advanced log then holds it. That member
starts with just enough others for a quorum, so nobody is elected without its vote.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from itertools import combinations

from cubelake.catalog.supervisor.calls import DirectoryState
from cubelake.catalog.supervisor.raft_log import RaftLog


@dataclass(frozen=True)
class ResumeCluster:
    members: list[str]  # the most advanced first


@dataclass(frozen=True)
class FoundCluster:
    members: list[str]


@dataclass(frozen=True)
class Wait:
    reason: str


def majority(count: int) -> int:
    return count // 2 + 1


def make_plan(
    surveys: Mapping[str, DirectoryState], attempt: int = 0
) -> ResumeCluster | FoundCluster | Wait:
    """Successive attempts try different partners, in case one hangs."""
    logs = _logs_of_one_cluster(surveys)
    able = [name for name, survey in surveys.items() if survey.obstacle is None]
    if quorums := _safe_quorums(logs, able):
        return ResumeCluster(quorums[attempt % len(quorums)])
    if _safe_quorums(logs, list(surveys)) or len(able) < majority(len(surveys)):
        return Wait("; ".join(f"{name}: {s.obstacle}" for name, s in surveys.items() if s.obstacle))
    return FoundCluster(able)


def _logs_of_one_cluster(surveys: Mapping[str, DirectoryState]) -> dict[str, RaftLog]:
    """The logs of the cluster that most members are in. Terms differ between clusters."""
    logs = {name: survey.log for name, survey in surveys.items() if survey.log}
    clusters = [log.cluster_id for log in logs.values()]
    commonest = max(clusters, key=clusters.count, default=None)
    return {name: log for name, log in logs.items() if log.cluster_id == commonest}


def _safe_quorums(logs: dict[str, RaftLog], able: list[str]) -> list[list[str]]:
    def progress(name: str) -> tuple[int, int, int]:
        return logs[name].last_term, logs[name].last_index, logs[name].committed

    ranked = sorted((name for name in logs if name in able), key=progress, reverse=True)
    while ranked and not _is_steady_voter(logs[ranked[0]].member_id, logs[ranked[0]]):
        ranked.pop(0)
    if not ranked:
        return []
    first, best = ranked[0], logs[ranked[0]]
    if any(log.committed > best.last_index for log in logs.values()):
        return []  # a member that cannot lead knows of writes that this one lacks
    partners = [name for name in ranked[1:] if _is_steady_voter(logs[name].member_id, best)]
    needed = majority(max(len(best.voters), len(best.next_voters)))
    return [[first, *others] for others in combinations(partners, needed - 1)]


def _is_steady_voter(member_id: int, log: RaftLog) -> bool:
    """A quorum must hold both before and after a change that the log has not yet committed."""
    return member_id in log.voters and member_id in log.next_voters
