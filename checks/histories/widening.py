"""How a seed draws a wide history, with three parameters, named streams and several faults."""

import random
from dataclasses import replace

from checks.histories.calls import (
    EVERY_PARAM,
    FORECAST,
    LONG,
    MEMBERS,
    SITES,
    UPLOADS,
    Call,
    Link,
)
from checks.histories.drawing import Author


def draw_widely(seed: int, length: int = 12) -> list[Call]:
    """Cuts, maintenance and mirrors come on top of `length` calls."""
    author = _WideAuthor(random.Random(f"{seed}/wide"))
    for _ in range(length):
        author.add()
    return [FORECAST] * (author.dice.random() < 0.2) + author.calls


class _WideAuthor(Author):
    params = EVERY_PARAM

    def __init__(self, dice: random.Random) -> None:
        super().__init__(dice)
        self.kinds = [kind for kind in self.kinds if kind != "cut"]
        self.sites = SITES[: dice.choice([2, 3])]
        self.faults = dice.choice([[self._link], [self._maintain], [self._link, self._maintain]])
        self.naming = dice.choice([0, 0, 0.3, 1])  # the share of uploads that name their stream
        self.orders = dice.choice([0, 0, 1, 2])  # mirrors that are still to come
        self.calls: list[Call] = []
        self.cuts: set[Link] = set()
        self.closed: list[str] = []

    def add(self) -> None:
        dice = self.dice
        if self.orders and dice.random() < 0.4 and not (self.cuts or self.closed):
            self._mirror()
        if self.history and dice.random() < 0.35:
            dice.choice(self.faults)()
        last = self.history[-1:]
        if self.cuts and last and last[0].kind == "ingest" and dice.random() < 0.4:
            rival = replace(last[0], site=dice.choice(SITES), params=self._some(self.params))
            self.history.append(self._upload(replace(rival, attempt=None)))
        else:
            super().add()
        call = self.history[-1]
        if call.site in self.closed and call.kind in (*UPLOADS, "restart"):
            call = replace(call, site=dice.choice(self._serving()))
        if call.kind in ("ingest", "step") and dice.random() < self.naming:
            call = replace(call, named=True)
        if call.kind == "wait" and len(self.closed) == 1 and not self.cuts and dice.random() < 0.5:
            stopped = self._some(tuple(self._serving()))
            call = Call("outwait", site=self.closed.pop(), stopped=stopped)
        self.calls.append(call)

    def _serving(self) -> list[str]:
        return [site for site in SITES if site not in self.closed]

    def _link(self) -> None:
        dice = self.dice
        if self.cuts and dice.random() < 0.7:
            site, peer = dice.choice(sorted(map(sorted, self.cuts)))
            call = Call("heal", site=site, peer=peer) if dice.random() < 0.6 else Call("heal")
            self.cuts -= call.links
        else:
            call = Call("cut", site=dice.choice([*SITES, None]))
            self.cuts |= call.links
        self.calls.append(call)

    def _maintain(self) -> None:
        dice = self.dice
        if self.closed and self.cuts:
            self._link()
        elif len(self.closed) == 2 or (self.closed and dice.random() < 0.6):
            may_stop = len(self.closed) == 1 and dice.random() < 0.5
            stopped = self._some(tuple(self._serving())) if may_stop else ()
            site = self.closed.pop(dice.randrange(len(self.closed)))
            self.calls.append(Call("reopen", site=site, stopped=stopped))
        else:
            self.closed.append(dice.choice(self._serving()))
            self.calls.append(Call("close", site=self.closed[-1], off=dice.random() < 0.5))

    def _mirror(self) -> None:
        dice, self.orders = self.dice, self.orders - 1
        order = Call(
            "mirror", self._some(MEMBERS), self._some(self.params), site=dice.choice(SITES)
        )
        self.calls.append(replace(order, expires=dice.choice([self.waits + 2, LONG])))
