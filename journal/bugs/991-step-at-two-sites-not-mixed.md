# Half a step is served as whole if the step lay at two other sites

**Status.** Fixed in format 5. See [uploads behind a cut](../uploads-behind-a-cut.md#who-knows-that-a-step-was-changed).

**Found by.** Reading the fix of [834](834-half-a-step-behind-a-cut.md). It was then reproduced in the simulator.

**How it showed.** One site had `2t` and another `msl`. Attempt 2 sent another `2t` to a third behind a cut. Answers then joined it with the old `msl`, and were complete.

**Cause.** The site with `msl` guessed whether a third site had lost a field. It guessed no if the fields had no number, or if it had `2t` in another step of the upload.

**Fix.** The site that compares a field states its finding in the run's record, and every site marks by that.

That fix has since been replaced. [An upload hides only what it has compared](../no-guesses-behind-a-cut.md).

**Tests.** `tests/simulation/cut_scenes.py`.
