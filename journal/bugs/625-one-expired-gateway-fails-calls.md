# One gateway's expired certificate fails calls that another could serve

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** The promise is that clients move to another gateway by themselves, and that a
site serves while any one machine is lost. One of two gateways had a certificate that had expired,
as after a renewal that missed it. Every second call of a client raised `Unauthorized`, and told the
user to give `ca.pem`, though theirs was right. With that gateway dead, every call works.

**Cause.** `client/net/exchange.py` raises `Unauthorized` for a certificate that it cannot trust, and
`Endpoints.call` in `client/net/gateways.py` goes on to the next gateway only after `Unavailable`.

**Fix.** A gateway that cannot be trusted is passed over like one that is down. If none can be trusted, the call fails at once.

**Cost.** None.

**Tests.** `test_a_client_passes_over_a_gateway_whose_certificate_has_expired` in
`tests/operations/test_certificate_ends.py`.
