# 1713. The control's part never joins its ensemble's

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** Three writers divided a step by member. All parts were `pending`, and the step never became readable.

**Cause.** Parts joined only under one stream name, and `cf` and `pf` have different default names.

**Fix.** Under default names, parts that differ only so are gathered together, if they are of one project, and the control has all the members' variables.
At first one shared variable was enough. Half a step of the control's own job then joined the members' job.

**Cost.** The last writer's receipt lists both names.

**Tests.** `test_the_controls_part_joins_the_members_though_their_default_names_differ` in `tests/cluster/simulations/test_parts.py`.
