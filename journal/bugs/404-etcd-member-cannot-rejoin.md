# An etcd member could not start or rejoin

**Status.** Fixed.

**Found by.** Models testing the operator's manual, and reading the libraries against the code.

**How it showed.** After a wrong `catalog` host was deployed and taken back, no member that restarted could rejoin. On conda's Python a hung member was never replaced. With `HTTPS_PROXY` set, the catalog never formed.

**Cause.** A member added itself as a learner before it compared the cluster with its config, and etcd allows only one learner. That Python has no `os.pidfd_open`. etcd inherited the proxy, and called its peers through it.

**Fix.** The comparison comes before any change, and a learner of another config that never started is removed. A thread waits for etcd to end. etcd inherits no proxy, and does inherit `ETCD_UNSUPPORTED_ARCH`.

**Cost.** One idle thread in each supervisor.

**Tests.** The last two of `tests/catalog/stores/test_supervisor.py`. Both were seen to fail with the fix taken out.
