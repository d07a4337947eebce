# 1450. Three of the last 5,000 histories disagree

**Status.** Fixed. Two were the lake's faults, and one was the model's.

**Found by.** `python -m checks.histories --seeds 180000:185000` on cb1e0f80.

**Seed 181053.** A subscriber heard of a field twice. That is [bug 1500](1500-withdrawal-waits-behind-another-field.md).

**Seed 180963.** A field that was sent with `replace` outlived its expiry. After such an upload, the gateway asks every site how long it keeps the fields that corrections hid at those keys, and lengthens the new ones to match.
It did so also for a key that a restart or a withdrawal had left vacant, and for a copy or a repeat (seed 210144, with 20 calls). Now a key counts only if the call corrects it, or this site has given such an order since its field was saved.
One case is left on purpose. A real correction lasts as long as all that corrections ever hid at its key, even across a vacancy, since the later of two racing corrections must take up an extension of the first field.

**Seed 181866.** A higher attempt took over a step behind a cut, and `reinstate` did not bring back a field that the silent site had withdrawn from it. We first took that for a loss, but [the manual](../../docs/attempts.md#changing-a-saved-step) asks for it.
The model asked for it too if there was no cut, and for the opposite behind one. It now asks for the same in both cases.

**Tests.** `tests/simulations/test_causes_of_withdrawals.py`, `tests/simulation/correction_scenes.py` and `tests/simulations/test_taking_over.py`.
