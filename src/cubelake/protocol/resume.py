"""What `cubelake site resume` asks of a gateway."""

import msgspec

RESUME_PATH = "/v1/admin/resume"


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
