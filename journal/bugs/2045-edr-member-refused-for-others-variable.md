# 2045. Edr member refused for others variable

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** One realization of a model has a variable that another lacks. EDR lists the second one's collection without that variable, and then refuses its plain query with 409 because the variable is "absent". `param=all` from Python is whole.

**Cause.** `frontends/edr/queries.py`, `_levels` always sends `levelist=all`, so `query/completeness/members.py`, `holes_beside` makes every parameter of the other realizations due.

**Fix.** A query of a collection without levels names no `levelist`.

**Cost.** None.

**Tests.** `test_edr_answers_for_a_member_with_fewer_variables` in `tests/client/test_every_format_agrees.py`.
