# Two silent gateways make a site of four unreachable

**Status.** Fixed.

**Found by.** A stress test of the release.

**How it showed.** Two neighbouring gateways of Orca were paused. For about 3 s, Kestrel refused requests with Orca `unreachable`.

**Cause.** A gateway sends heartbeats to only two gateways of each other site. It dialled a third once one of those had failed, and calls in flight never tried it.

**Fix.** A spare is dialled as soon as a partner's heartbeat is late. A call that has lost its gateways goes on to the spares, and ends only when one refuses or none is left.
Heartbeats to every gateway would have been simpler, but each link keeps 17 connections, and their number would grow with the square of the gateways.

**Cost.** A refusal by another site takes one more round trip, for the heartbeat that tells it from a death. A site of over two gateways that is cut off whole is given up about a second later.

**Tests.** The scene `a_site_is_reached_through_its_last_gateway` in `tests/simulation/site_scenes.py`.
