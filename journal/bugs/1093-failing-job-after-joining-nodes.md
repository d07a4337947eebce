# 1093. Joining nodes leaves a failing job for ever

**Status:** fixed. It was in no release.

**Found by** [breaking the full site](../breaking-the-full-site.md).

**How it showed.** After nodes with one disk were joined, both gateways reported `Nodes._check` as failing until they were restarted.

**Cause.** The joined node kept an old node's name and port, and refused that node's heartbeats as forbidden. The reload ended the heartbeat, and a failure was cleared only when its job succeeded.

**Fix.** A repeated job that ends takes its failure with it. A joined node answers the old heartbeat as unavailable, and says to deploy or reload.

**Tests.** `tests/host/test_background.py`, and the test of joining in `tests/cluster/failures/test_several_disks.py`.
