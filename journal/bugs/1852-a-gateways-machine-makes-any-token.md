# Whoever controls a gateway's machine is an admin of every site

**Status.** Open.

**Found by.** A model reproducing a known limit.

**How it showed.** That machine has the secret. A catalog member's certificate opens any site's etcd, no single certificate can be revoked, and disks are not encrypted.

**Cause.** Every site must issue and check tokens while it is cut off, and passes on its callers' rights to the others as a trusted peer.

**Fix.** Not made. A key for each site would not do, since a gateway also tells other sites which projects its caller has. Every call between sites would have to carry the caller's token, and a mirror a delegated one. That is another design of trust, and no repair of this one. The rest needs features too: encrypting disks needs keys that are kept elsewhere, and revoking one certificate needs a list that reaches every etcd member, also behind a cut.

No such design [ends it](../what-sites-cannot-know.md#trust) while callers show one bearer token to any gateway.

**Cost.** None.

**Tests.** `test_a_gateways_machine_cannot_make_a_token_for_another_site` in `tests/security/test_open_limits.py`, which is expected to fail.
