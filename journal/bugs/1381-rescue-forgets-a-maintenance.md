# A rescued site took writes while others relied on its account

**Status.** Fixed.

**Found by.** Reading the design.

**How it showed.** A site in maintenance was rescued from older entries behind a cut, and saved a step. The other sites gave `all` without it. Extensions that they had kept for the site were never applied.

**Cause.** The rescue took the lack of a record for the lack of a maintenance.

**Fix.** A rescue that may have lost entries [ends like a maintenance](../maintenance.md#who-can-know-that-a-maintenance-goes-on). `tests/simulation/maintenance_scenes.py` has the test.
