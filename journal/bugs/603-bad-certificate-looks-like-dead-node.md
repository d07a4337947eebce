# A bad certificate looks like a dead node, and the advice is to empty it

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** Status should show what needs attention. Two of three nodes started with
certificates that had expired, or were of another authority, and the site waited for them. Calls and
status said: "To go on without a node that is lost for good, start it on an empty folder". `cubelake
health` on the node's own machine said "cannot be reached". No log of any process had the word TLS
or certificate. An operator who concludes that the nodes are broken, and empties them, destroys
sound copies and mends nothing.

**Cause.** `Encrypted._shake_hands` in `transport/encrypted.py` drops the reason of a failed
handshake, and `Peer._connect` turns every `OSError` into "cannot be reached". A process does not
check its own certificate when it starts.

**Fix.** The reason for a refused handshake is kept, and is part of the error. So status, `health` and the refusal of a site that waits for that node name the certificate.

**Cost.** None.

**Tests.** `test_status_and_health_name_an_expired_certificate` in
`tests/operations/test_certificate_ends.py`.
