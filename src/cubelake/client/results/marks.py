"""What the end of any answer says about it: what it lacks, what it rests on, and whose it is."""

from typing import Self

from cubelake.protocol.answer import End


class Marked:
    def marked(self, end: End) -> Self:
        self.missing = end.missing
        self.snapshot = end.snapshot  # with `as_of`, the same request gets the same answer
        self.inferred = end.inferred  # the keys whose due values no writer declared
        self.unheard = end.unheard  # the sites that it went without
        self.filled_in = end.filled_in  # the left-out keys, if there are such sites
        self.credits = end.credits  # by run: its title, institution, licence and citation
        self.request_id = end.request_id  # under which the lake has logged it
        self._timings = end.timings
        return self

    @property
    def partial(self) -> bool:
        return bool(self.missing)

    @property
    def timings(self) -> dict[str, float]:
        """The lake's seconds by phase. A site's phases are named SITE.PHASE."""
        return self._timings.seconds()


def filling_note(answer: Marked) -> str:
    filled = f". Keys filled in from the other sites: {', '.join(answer.filled_in)}"
    return f"Not heard: {', '.join(answer.unheard)}{filled if answer.filled_in else ''}"


def filling_marks(answer: Marked) -> dict[str, str]:
    """Those of the two lists that are not empty, as text."""
    lists = {"unheard": answer.unheard, "filled_in": answer.filled_in}
    return {name: ",".join(own) for name, own in lists.items() if own}
