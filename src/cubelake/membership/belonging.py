"""Whether a disk belongs to this site, by its label or else by its contents. No I/O.

Volume numbers and log indexes count from 1 in every lake, so neither proves anything. What does is
a generation of the catalog, which is random, and the digest of the field at an address, which is
written once.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass

FORKED = (
    "its disk is of another history of the catalog, which parted from this one when the site was"
    " restored or copied. It is left as it is, and may hold acknowledged steps that the site lacks"
)
UNPROVEN = (
    "its disk is of an earlier release, and may belong to another lake or a copy of this one: no"
    " node that answers has any of its fields. Start the site's other nodes. If they are up and"
    " `status` shows nothing lost, the node can start on an empty folder. If you are sure that it"
    " is this site's, create the empty file v1/vouched in its folder, and restart the node"
)


@dataclass(frozen=True, slots=True)
class DiskEvidence:
    """Of one disk."""

    lake: str = ""  # on its label
    generations: frozenset[int] = frozenset()  # of the catalog, in its journal
    volumes: frozenset[int] = frozenset()
    logged: int = 0  # the highest index in its journal


@dataclass(frozen=True, slots=True)
class CatalogIdentity:
    """What the gateway knows of its catalog. At its start that may be nothing."""

    lake: str = ""
    generation: int = 0
    trusted: bool = False
    next_volume: int = 1
    other_site: str = ""  # that the catalog belongs to, if not to the gateway's own


def judge_catalog(owner: CatalogIdentity) -> str | None:
    """Why no disk may be used with this catalog, if so."""
    return f"the catalog belongs to the site {owner.other_site}" if owner.other_site else None


def lake_of_site(owner: CatalogIdentity, labels: Iterable[str]) -> str | None:
    """The catalog's, or else that of most disks. Empty if nothing has one, and None on a tie."""
    if owner.lake:
        return owner.lake
    (lake, most), (_, next_most), *_ = [
        *Counter(filter(None, labels)).most_common(),
        *[("", 0)] * 2,
    ]
    return None if most and most == next_most else lake


def votes(labels_by_node: Collection[list[str]]) -> list[str]:
    """Each node has one vote, however many disks it brings. Only on a tie do the disks count."""
    nobody = CatalogIdentity()
    of_nodes = [lake_of_site(nobody, labels) or "" for labels in labels_by_node]
    if lake_of_site(nobody, of_nodes):
        return of_nodes
    return [label for labels in labels_by_node for label in labels]


def judge_label(label: str, owner: CatalogIdentity, labels: Iterable[str]) -> str | None:
    """Why the disk is refused, if it is. `labels` are the votes for the site's lake."""
    counts = Counter(filter(None, labels))
    lake = lake_of_site(owner, counts.elements())
    if lake == label:
        if owner.trusted or counts[label] >= max(counts.values(), default=0):
            return None
        return f"its disk and the catalog belong to the lake {label}, and most disks to another"
    if lake is None:
        return f"its disk belongs to the lake {label}, and as many disks to another"
    whose = "the site's catalog belongs" if owner.lake else "most of the site's disks belong"
    return f"its disk belongs to another lake, {label}; {whose} to {lake}"


def is_proven(disk: DiskEvidence, owner: CatalogIdentity) -> bool:
    return disk.lake == owner.lake != "" or owner.generation in disk.generations


def judge_contents(
    node: str,
    disks: Mapping[str, DiskEvidence],
    agrees: Mapping[str, bool],
    owner: CatalogIdentity,
    sealed_alike: bool | None = None,
) -> str | None:
    """Why a disk without a label is refused, if it is.

    `agrees` has the other nodes that hold some of the same addresses, and whether the fields there
    are the same. `sealed_alike` says so of the stripes, if they have any of its addresses.
    A disk with fields needs proof. Until something has a label, any journal or other disk will do.
    """
    if is_proven(disks[node], owner):
        return None
    allies = [name for name, same in agrees.items() if same]
    rivals = [name for name, same in agrees.items() if not same]
    proven = [name for name in agrees if is_proven(disks[name], owner)]
    if not set(proven).isdisjoint(rivals) or (not proven and len(rivals) > len(allies)):
        return f"its disk belongs to another lake: its fields differ from those of {rivals[0]}"
    if sealed_alike is False:
        return "its disk belongs to another lake: its fields differ from those that were sealed"
    is_unmatched = not (allies or sealed_alike)
    if owner.trusted and is_unmatched and max(disks[node].volumes, default=0) >= owner.next_volume:
        return "its disk belongs to another lake: it holds volumes that this one never had"
    if node in (strangers := _strangers(disks, owner)):
        # It may be ours, from before the catalog was rebuilt. Then its log is the shorter one.
        ours = max((one.logged for name, one in disks.items() if name not in strangers), default=0)
        if (set(allies) <= strangers and not sealed_alike) or disks[node].logged >= ours:
            return "its disk belongs to another lake: its journal is of another catalog"
    if owner.lake or any(disk.lake for disk in disks.values()):
        has_proof = any(name in proven or disks[name].lake for name in allies)
    else:
        has_proof = bool(allies or disks[node].generations)
    if disks[node].volumes and not (has_proof or sealed_alike):
        return UNPROVEN
    return None


def judge_clones(node: str, clones: Collection[str], enrolled_at: str | None) -> str | None:
    """Of the nodes whose disks have one serial, in the config's order, only one may serve."""
    original = enrolled_at if enrolled_at in clones else next(iter(clones))
    return None if node == original else f"its disk is a copy of that of {original}"


def outdated_copy_of(original: str) -> str:
    return (
        f"its disk is a copy of that of {original}, and may lack its later fields. If that disk is"
        f" lost for good, put this one in its place, or take {original} out of the config"
    )


def incomplete_move_from(place: str) -> str:
    return (
        f"its disk may be an old copy of that of {place}, since it has not shown all that disk's"
        f" fields. If none is later, take {place} out of the config, or give it another disk"
    )


def _strangers(disks: Mapping[str, DiskEvidence], owner: CatalogIdentity) -> set[str]:
    """Those whose journal is of a catalog with no more support than some other has."""
    support = Counter[int](one for disk in disks.values() for one in disk.generations)
    parties = [disk.generations for disk in disks.values() if disk.generations]
    if owner.trusted:
        support[owner.generation] = len(disks) + 1
        parties.append(frozenset([owner.generation]))
    elif owner.generation in support:
        support[owner.generation] += 1

    def weight(generations: frozenset[int]) -> int:
        return max(support[one] for one in generations)

    return {
        name
        for name, disk in disks.items()
        if disk.generations
        and any(
            party.isdisjoint(disk.generations) and weight(party) >= weight(disk.generations)
            for party in set(parties)
        )
    }
