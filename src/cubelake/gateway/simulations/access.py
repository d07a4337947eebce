"""What a user is told of who may read a simulation."""

from cubelake.catalog.records import Owner
from cubelake.protocol.api import Access
from cubelake.security.tokens import Projects, is_member
from cubelake.simulations import doubt


def access_to(owner: Owner, projects: Projects) -> Access:
    """`projects` are those of whoever is told."""
    is_told = not doubt.is_stand_in(owner.project) and is_member(projects, owner.project)
    return Access((is_told and owner.project) or None, owner.published or not owner.project)
