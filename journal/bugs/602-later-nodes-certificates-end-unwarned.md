# Certificates of nodes that were added later end with no warning

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** The promise is that status warns from 60 days before certificates end, and that
saved fields stay readable. Three nodes joined a site of three on its day 100. On day 765, when
status asks for it, the operator ran `federation init`, which renewed only the first certificates,
as the others had 160 days left. On day 925 those ended, with no warning before. Sealed fields were
then `unreachable` and sealing failed, since nodes could make no new connections. The gateway kept
its old ones, so status showed every node up, and `settle` said "Settled." After the gateway's next
restart the site served nothing. With all nodes deployed on one day, nothing happens. By reading,
the same holds for catalog members, and for any process that a rolling restart has missed.

**Cause.** `Reporter` in `gateway/operations/status.py` knows only the end of its own gateway's
certificate, and so do the metric and its alert. `issue_federation` renews each certificate by its
own date, so their ends drift apart for good.

**Fix.** A gateway reads the end of each process's certificate from its own connection to that process, so it knows what is loaded, also on an older release. Status, the metric and the alert give the earliest end, with its holder.

**Cost.** None.

**Tests.** `test_status_warns_of_a_node_s_certificate` in
`tests/operations/test_certificate_ends.py`.
