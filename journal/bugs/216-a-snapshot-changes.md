# 216. A snapshot shrinks, or changes its verdict

**Status:** fixed.

**Found by** models testing simulations and the clients, and one that checked a record of requests.

**How it showed.** With `as_of`, a view or listing lost expired steps unmarked, and so did an extraction that had another expired step. A partial answer became whole once a silent site was back.
A request with `site` took a newer mask. A later declaration made a whole answer incomplete.

**Cause.** Listings skipped the doubts about expiry, and extractions dropped them beside any other expired entry. The judge used when a site was last heard now, and the declarations of now. The mask's read had no snapshot if the request named a site.

**Fix.** Every read gets those doubts. Where an answer has restarts, its snapshot says when each silent site was last heard. Taking such a site as never heard would have refused answers that were whole.
A mask is read at the snapshot, which now has the marks of the mask's sites. From format 4 on, a site keeps what was declared before each of its last 4,096 changes.

**Cost.** A gateway of an earlier release refuses a snapshot that has such a time. Declarations that were made before format 4 still count for earlier snapshots.

**Tests.** `tests/cluster/reading/test_snapshots.py`.
