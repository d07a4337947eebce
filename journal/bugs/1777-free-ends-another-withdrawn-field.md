# `free` ends another withdrawn field after a move

**Status.** Fixed.

**Found by.** A model testing runs at several sites.

**How it showed.** Temperature was withdrawn, and the rest of the run moved. Pressure was then withdrawn with `free`. The temperature expired, though its steps still had a readable wind.

**Cause.** Each site took a step for empty if its own part was.

**Fix.** `withdraw` asks every site for the rest of the steps, and gives its order for such steps without `free`. Leaving out released copies alone would have missed a wind that was first saved elsewhere.

**Cost.** One more round trip. Such a step keeps its space until it expires, or until one call frees both fields.

**Tests.** `freeing_spares_another_withdrawn_field_if_the_rest_was` in `tests/simulation/lasting_scenes.py`.
