# A site without nodes makes every point take 5 s

**Status.** Fixed.

**Found by.** A stress test of the release.

**How it showed.** Lynx held nothing, and its nodes died. Every point at Orca took 5.4 s from then on, and most were refused with 429.

**Cause.** Every request waited for every site. And Lynx's gateways went on saying that they were ready, though each read of their catalog gave up after 5 s.

**Fix.** A request [does not wait](../which-sites-a-request-waits-for.md) for a late site that holds none of its runs. A gateway whose catalog has failed a read tells other sites that it is not ready, until a read succeeds.

**Cost.** A request that needs such a site is refused at once. Before, it was answered if the site recovered within 5 s.

**Tests.** The scenes `one_of_eight_sites_delays_only_the_points_that_meet_its_fault_first` and `a_holder_without_nodes_is_not_waited_for_until_they_return` in `tests/simulation/site_scenes.py`.
