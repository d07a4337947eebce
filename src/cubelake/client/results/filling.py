"""The words for an answer whose left-out keys were filled in without the silent sites."""

from typing import Protocol


class Answered(Protocol):
    @property
    def filled_in(self) -> list[str]: ...

    @property
    def unheard(self) -> list[str]: ...


def filling_note(answer: Answered) -> str:
    filled = f". Keys filled in from the other sites: {', '.join(answer.filled_in)}"
    return f"Not heard: {', '.join(answer.unheard)}{filled if answer.filled_in else ''}"


def filling_marks(answer: Answered) -> dict[str, str]:
    """Those of the two lists that are not empty, as text."""
    lists = {"unheard": answer.unheard, "filled_in": answer.filled_in}
    return {name: ",".join(own) for name, own in lists.items() if own}
