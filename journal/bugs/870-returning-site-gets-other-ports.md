# A site that is put back gets other ports

**Status.** Fixed.

**How it showed.** A site was taken out of `hosts.yaml`, and later put back. Its ports had not been today's defaults, so it got others, and its etcd never served.

**Cause.** `federation init` knew only the last config, which lacked the site.

**Fix.** The operator's folder keeps removed sites in `removed-sites.yaml`. A site that returns has its ports, names and folders, and its catalog may not move.

**Cost.** A site that an earlier release removed is not known.

**Tests.** `test_a_site_that_comes_back_has_its_ports_and_folders` in `tests/security/test_redeploying.py`.
