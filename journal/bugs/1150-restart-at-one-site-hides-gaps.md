# 1150. A restart of one site's steps hides the gaps among another's

**Status.** Fixed.

**Found by.** Random histories, seed 75672.

**How it showed.** Orca had days 1 and 4, and Lynx days 2 and 3. Once a restart had taken all that Lynx had left, `date=all` was called whole.

**Cause.** Each site decided by itself whether a variable's schedule starts afresh. Lynx forgot its steps, so the run seemed to write every third day.

**Fix.** The restart asks every site which variables keep a step, and records that in its claim. A silent site that has the run counts as keeping all.

**Tests.** `test_a_restart_of_one_sites_steps_leaves_gaps_among_those_of_another` in `tests/simulations/test_model_histories.py`.
