# A new view is refused while a closed site has missed an attempt

**Status.** Fixed.

**Found by.** The reference model, in wide seeds 544 and 45. It has been seen only in the simulator.

**How it showed.** Orca has attempt 1's step, and closes for maintenance while Lynx is cut off. Attempt 2 sends Lynx one of its fields unchanged, and attempt 1 sends the whole step to Kestrel. After the heal, `extract` answers. But a view that `open_dataset` has just opened gets `Conflict`: "that snapshot was taken before orca had heard of an attempt". No answer is wrong.

**Cause.** The account marks the closed site's fields as `mixed` when it hears of the attempt. A snapshot has the site as it closed, and any mark since then counted as a change to the answer.

**Fix.** An account delivers no field, so its marks do not count. A snapshot that has the site as it closed stands for as long as the account has hidden and shown nothing. After the site's return, such a snapshot is still refused, since it would then deliver the unmarked fields.

**Cost.** None.

**Tests.** `test_a_view_loads_though_a_closed_site_has_missed_an_attempt` and `test_a_read_works_though_a_site_closed_before_it_heard_of_a_higher_attempt` in `tests/simulations/test_histories_with_faults.py`.
