# A mirror by name neither copies nor extends

**Status.** Fixed.

**Found by.** A model testing runs at several sites.

**How it showed.** A run's files had also been sent to the target without its name. A year's mirror of the name caught up, and all steps expired.

**Cause.** A version counted as held under any name, but only steps under the mirror's name were extended.

**Fix.** The feed extends the fields whose keys it is offered (`transfer/other_names.py`), and copies those that expired first. It goes by when they were saved, so a second look renews nothing. Saving them again under the name is not possible, since a site has one readable field for a key. Adopting the whole run would have extended other ensemble members too.

**Cost.** One more look at the catalog for each offer to a mirror by name.

**Tests.** `a_mirror_by_name_keeps_its_fields_under_another_name_once` in `tests/simulation/lasting_scenes.py`.
