# A correction leaves its run's name

**Status.** Fixed.

**Found by.** A model testing runs at several sites.

**How it showed.** A field of a named run was corrected with `replace` alone. `extend` by that name counted all steps, but passed over the correction, which expired.

**Cause.** The correction was saved under the default name.

**Fix.** Without `stream`, it takes the name of the field that it replaces, at this site or another (`committing/inheriting.py`).

**Cost.** Such a correction asks the other sites once more.

**Tests.** `a_correction_stays_under_the_name_of_its_run` in `tests/simulation/lasting_scenes.py`.
