# A mask waits for a dead site that the request leaves out

**Status.** Fixed.

**Found by.** A model testing the latest fixes to reads. Format 5's release did not have it.

**How it showed.** With a site dead, a masked mean with `site=a/b` was refused, and told to name its sites.

**Cause.** A mask asks every site, and a request that leaves out a key needs every site that it asks.

**Fix.** If the mask lacks silent sites that the request's `site` leaves out, it is read again without them. Giving it the request's `site` would have lost a mask that lies at another live site.

**Cost.** Such a mask is asked for twice while a site is silent.

**Tests.** `a_mask_needs_no_silent_site_that_the_request_leaves_out` in `tests/simulation/one_call_scenes.py`.
