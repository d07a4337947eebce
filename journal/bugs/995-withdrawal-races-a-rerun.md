# A withdrawal that races a rerun leaves half a step

**Status.** Fixed. Reruns began to keep their unchanged fields in format 5, which was never released.

**Found by.** [A record of racing calls](../breaking-the-explicit-rules.md).

**How it showed.** A rerun with one unchanged field was saved while its step was being withdrawn. That field was hidden, and the new ones stayed. A correction or an added variable, sent with the rest of its step, did the same.

**Cause.** A withdrawal spares what is saved after its call. Nothing recorded that the upload had also brought the unchanged field.

**Fix.** The catalog [notes repeated fields](../repeated-fields.md), and a withdrawal spares those too.

**Tests.** The races of withdrawals in `tests/simulations/races.py`.
