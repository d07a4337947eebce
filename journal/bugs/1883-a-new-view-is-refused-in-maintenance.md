# A new view is refused while a closed site has missed an attempt

**Status.** Open.

**Found by.** The reference model, in wide seeds 544 and 45. It has been seen only in the simulator.

**How it showed.** Orca has attempt 1's step, and closes for maintenance while Lynx is cut off. Attempt 2 sends Lynx one of its fields unchanged, and attempt 1 sends the whole step to Kestrel. After the heal, `extract` answers. But a view that `open_dataset` has just opened gets `Conflict`: "that snapshot was taken before orca had heard of an attempt". No answer is wrong.

**Cause.** Not traced in the source. By the message, the view's own snapshot has the closed site as it was when it closed.
The lake is wrong, and not the model. [Maintenance](../../docs/maintenance.md#while-it-lasts) says that a request is judged as if the site had answered, and that a snapshot has the site as it was. No page lets the lake refuse a snapshot that it has just given. Seed 45 gets the same error when a site closes behind a cut, and a higher attempt saves another variable of its step.

**Fix.** None yet.

**Cost.** None.

**Tests.** `test_a_view_loads_though_a_closed_site_has_missed_an_attempt` and `test_a_read_works_though_a_site_closed_before_it_heard_of_a_higher_attempt` in `tests/simulations/test_histories_with_faults.py` are expected to fail.
