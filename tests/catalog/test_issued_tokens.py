"""The catalog keeps what each issued token says, until it has expired."""

from cubelake.catalog.applying import apply
from cubelake.catalog.records import NoteToken
from cubelake.catalog.state.indexed import State
from cubelake.security.tokens import Identity


def test_expired_tokens_are_forgotten_when_another_is_issued():
    state = State()
    for name, now, expires in (("short", 0, 10), ("long", 5, 99), ("new", 20, 30)):
        apply(state, NoteToken(Identity("ana", "read", None, name, expires), now))
    assert list(state.tables.tokens) == ["long", "new"]
