# `cubelake health` passes before a gateway listens for clients

**Status.** Fixed.

**Found by.** A model testing a deploy from a restored folder, on a busy machine.

**How it showed.** A gateway was restarted, and `cubelake health --wait` passed. A client's connection was then refused, in three runs of three. A rolling restart could so stop the next gateway while none serves.

**Cause.** The command asks at the port for peers. That opens before the port for clients, which waits for ecCodes to start.

**Fix.** A gateway says that it is starting until it listens for clients.

**Cost.** None.

**Tests.** `test_a_gateway_is_not_called_healthy_before_it_listens_for_clients` in `tests/cluster/failures/test_unlucky_timing.py`.
