# 1711. A moved run keeps its old schedule after a restart

**Status.** Fixed.

**Found by.** A model testing several sites.

**How it showed.** A run was moved, restarted from its beginning, and written at a longer interval. `all` stayed incomplete.

**Cause.** A site reset a schedule only if the restart had hidden a field there, and released fields were hidden already.

**Fix.** Released fields in the range count too.

**Cost.** None.

**Tests.** The last scene of `tests/simulation/restart_scenes.py`.
