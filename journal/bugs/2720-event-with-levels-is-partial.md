# An event's profile is partial though its step is whole

**Status.** Fixed.

**Found by.** A model testing the latest fixes to reads. Format 5's release did not have it.

**How it showed.** With a profile over 400 to 600 hPa, an event's result was partial if some parameter of the step had no level in that range, and its key was refused.

**Cause.** The feature took the levels out of `only`, and each parameter that was left was then due at the feature's levels.

**Fix.** The request keeps `only` as it was given, in `named`. An alternative is due only at those of its own levels that the feature takes. Making nothing due under such a feature was simpler, but would have passed over a parameter that is really missing.

**Cost.** A request has one more field. A client of format 5 took the levels out itself, so its event's result stayed partial. Since format 7 such a client is told to upgrade: see `test_an_earlier_client_is_told_to_upgrade_and_changes_nothing` in `tests/compatibility/test_earlier_releases.py`.

**Tests.** `test_an_alternative_is_due_only_at_the_levels_that_a_profile_takes` in `tests/query/test_what_is_named_is_due.py`.
