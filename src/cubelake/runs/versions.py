"""The identity of a saved version, which its copies keep at every site."""

from typing import NamedTuple


class Origin(NamedTuple):
    """A log in which versions were first saved."""

    site: str
    log: str  # the simulation's name at that site
    era: int = 0  # of its catalog, since one that is restored uses its numbers again
    # Whether these are copies whose originals are not known, since a site was in format 4.
    untraced: bool = False


class Version(NamedTuple):
    """Fields with one key and one version have the same bytes."""

    origin: Origin
    number: int  # of the change that saved its step in that log
