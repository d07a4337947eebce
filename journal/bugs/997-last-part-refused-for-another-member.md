# A step's last part is refused because of another part's member

**Status.** Fixed.

**Found by.** [The reference model](../reference-model.md), in seeds 63009 and 70704.

**How it showed.** One member's part was waiting, and a field of that member then became its attempt's through another upload. The other member's part got `Conflict`, and was told to send its step in parts.

**Cause.** The whole step went through the check that keeps two plain `lake.step` calls from writing one step. The manual judges each part by its own members, when it comes.

**Fix.** A step that is made of parts skips that check, as it always did if they came through `ingest`.

**Tests.** The second test of `tests/simulations/test_races.py`.
