"""What `cubelake catalog move` and `cubelake site resume` tell a site's gateways."""

from typing import Literal

import msgspec

MOVE_PATH = "/v1/admin/catalog-move"
MOVED_TO = "the site has moved it to"  # The command looks for this in a gateway's refusal.
RESUME_PATH = "/v1/admin/resume"


class MoveOrder(msgspec.Struct, forbid_unknown_fields=True):
    """First every gateway prepares the nodes. Then each stops serving from the old store."""

    stage: Literal["prepare", "stop"]
    store: str  # the new one
    revision: int  # of the config that names it

    def label(self, site: str) -> str:
        """Of the key that stands in for a token, which only a working catalog could check."""
        return f"move {site} {self.stage} {self.revision} {self.store}"


class ResumeOrder(msgspec.Struct, forbid_unknown_fields=True):
    """Without `turn`, it only asks what the site waits for."""

    turn: int | None = None  # of the answer that the operator saw, and said nothing was restored

    def label(self, site: str) -> str:
        """Of the key that stands in for a token, which only a working catalog could check."""
        return f"resume {site} {self.turn}"


class Awaited(msgspec.Struct):
    serves: bool
    disks: list[str]  # that do not answer
    members: list[str]  # of etcd, likewise
    turn: int  # It lapses once it is used, or the gateway restarts.
