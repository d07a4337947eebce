import asyncio

import pytest

from cubelake.errors import Conflict, Unavailable
from cubelake.flow.tasks import answers_from


async def ask(name):
    for _ in name:  # The longer answer later.
        await asyncio.sleep(0)
    if name in ("silent", "wrong"):
        raise (Unavailable if name == "silent" else Conflict)(name)
    return None if name == "mute" else len(name)


def test_the_silent_are_left_out_and_the_rest_keep_their_order():
    answers = asyncio.run(answers_from(["kestrel", "silent", "mute", "owl"], ask))
    assert list(answers.items()) == [("kestrel", 7), ("mute", None), ("owl", 3)]


def test_any_other_error_is_raised():
    with pytest.raises(Conflict):
        asyncio.run(answers_from(["kestrel", "wrong"], ask))
