# 1710. A withdrawal and a reinstatement swap a step's halves

**Status.** Fixed.

**Found by.** A model checking a record of clients' calls.

**How it showed.** One variable of a step was withdrawn. A `withdraw` and a `reinstate` of the step overlapped, and left only that variable.

**Cause.** Each order named only the fields that it changed, so neither outranked the other.

**Fix.** Each names all that its caller meant, and spares what an opposite order has named since the call began.
The uploads' fence would not have helped: a call that starts again still spares what changed since its first look.

**Cost.** Orders name more fields. The receipts of racing calls may count fewer than either sequence would give.

**Tests.** The last scene of `tests/simulation/takeover_scenes.py`.
