"""The JSON of GET /v1/usage."""

import msgspec

DAYS_KEPT, USUAL_DAYS = 90, 30


class Use(msgspec.Struct):
    """The answered requests of one run, project or analyst."""

    name: str
    requests: int = 0
    bytes: int = 0  # of their answers
    site_bytes: int = 0  # that crossed links between sites for them
    asked_at: dict[str, int] = {}  # the requests by the site that took them


class Usage(msgspec.Struct):
    """Each list begins with the most requests."""

    runs: list[Use]
    projects: list[Use]
    analysts: list[Use]
    lacking: list[str]  # the sites and gateways of which some counts, or all, are missing
