"""A view names the tables that it shows by text, which no type checker follows."""

import inspect

from cubelake.catalog.state.indexed import State
from cubelake.catalog.view import View


def test_every_attribute_of_a_view_can_be_read():
    view = View(State(1, 0))
    for name, _ in inspect.getmembers(View, lambda member: isinstance(member, property)):
        getattr(view, name)
