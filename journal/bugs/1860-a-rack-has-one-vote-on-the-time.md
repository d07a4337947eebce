# 1860. A rack has one vote on the time

**Status.** Fixed.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** Three of five machines named one rack as their `domain`. The other two restarted 30 days ahead, `accept-clocks` took their time, and ten steps expired 20 days early.

**Cause.** `SiteConfig.machine_of` gave a host its nodes' domain as its name, and the clocks vote by that name.

**Fix.** A machine is its host. Only `domain_of` looks at domains.

**Cost.** None.

**Tests.** `test_the_processes_of_a_host_are_one_machine` in `tests/membership/test_clocks.py`.
