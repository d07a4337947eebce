# 2038. Own gateway lost under expiring read

**Status.** Fixed.

**Found by.** A model checking a record of clients' requests.

**How it showed.** A download has begun, its steps expire, and the gateway that is sending them restarts. The client moves to the same site's other gateway, and all 40 fields are refused as `expired`. The manual promises the steps "even if a gateway that it reads from restarts".

**Cause.** `Endpoints.read_frames` in `client/net/gateways.py` posts the request anew, and cannot name the snapshot that `KeptSnapshots` has noted for it. Only `SiteStreams.resume` in a surviving entry gateway can take that over.

**Fix.** The client names its call, and its next try finds the snapshot that each site has noted under that name. See [the decision](../one-call-keeps-its-snapshot.md).

**Cost.** Expired bytes stay 5 s longer after a long answer.

**Tests.** `a_download_keeps_its_steps_when_its_own_gateway_goes` in `tests/simulation/one_call_scenes.py`.
