# An event's profile is partial though its step is whole

**Status.** Fixed.

**Found by.** A model testing the latest fixes to reads. Format 5's release did not have it.

**How it showed.** With a profile over 400 to 600 hPa, an event's result was partial if some parameter of the step had no level in that range, and its key was refused.

**Cause.** The feature took the levels out of `only`, and each parameter that was left was then due at the feature's levels.

**Fix.** The request keeps `only` as it was given, in `named`. An alternative is due only at those of its own levels that the feature takes. Making nothing due under such a feature was simpler, but would have passed over a parameter that is really missing.

**Cost.** A request has one more field, which older gateways ignore. A client of format 5 takes the levels out itself, so its event's result is still marked partial in this case. No gateway can mend that, since the request is then the very one by which a user asks for each of those parameters. The test demands that this is refused.

**Tests.** `test_an_alternative_is_due_only_at_the_levels_that_a_profile_takes` in `tests/query/test_what_is_named_is_due.py`.
