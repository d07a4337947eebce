# Limit: subscribers wait for a silent site

**Status:** no fix is possible. It is the price of hearing steps in order.

**Found by** a model listing what the documents promise.

**How it shows.** While any site is silent, a subscription delivers nothing new, even from the sites that answer.

**Why no fix is possible.** A job may move to any site, and a site takes writes while it is cut off. So the silent site may hold the run's next step, and
nobody outside can tell that from its holding nothing. Whoever delivers a later step breaks the order in the first case.

**What still holds.** A subscriber that knows where its run is can say so with `site=`, and then waits only for the sites that hold the run.

**In the manual:** [while a site is silent](../../docs/subscriptions.md#while-a-site-is-silent).
