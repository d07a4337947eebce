# New addresses for a site's machines start an empty site that looks sound

**Status.** Fixed. Acknowledged fields were absent from whole answers, and their old folders untouched.

**Found by.** A model testing the operator's tools.

**How it showed.** An acknowledged field stays readable through an operator's slips, and `federation init` is meant to refuse a change that would start a node on an empty folder. The three machines of a site with etcd got new addresses in `hosts.yaml`, and kept their disks. Writing `k1.example.org` for `k1` is the same change. `deploy` passed, `settle` said `Settled`, and status showed 0 streams with nothing in capitals. For a run with five steps there and three at another site, `date=all` gave three steps as a whole answer. With a `name` for each process, all eight came.
If only the nodes change, the catalog survives and the fields show as lost. `hosts.yaml` may also describe a site twice, as when its lines are pasted for a new site and not renamed. The later entry then silently replaces every machine.

**Cause.** A process's default folder is named after its host. `require_folders_kept` in `security/federation/changes.py` compares only nodes that keep their name and host, so it sees three nodes leave and three arrive. With empty nodes and empty members, the gateway takes the site for a new one. `read_description` takes the last of two equal keys.

**Fix.** `federation init` refuses a config that keeps none of a site's nodes' folders, and says how to keep them. It also refuses a key that is given twice.

**Cost.** To begin a site anew on other machines under its old name, give each node a `data`.

**Tests.** Two in `tests/security/test_redeploying.py`.
