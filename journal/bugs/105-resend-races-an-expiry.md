# 105. A resend or a repeated copy races the expiry

**Status:** fixed.

**Found by** a model that checked a record of clients' requests.

**How it showed.** An upload repeated a saved field, and that expired between the comparison and the commit. The receipt said `saved`, and the field was gone.
A repeated `copy` lost steps in the same way (B1, B3, M14).

**Cause.** A repeated field is committed only as a longer expiry, which passes over expired steps. Nothing checked that they were still live.

**Fix.** From format 4 on, the catalog turns such a commit down. The gateway then decides again, and saves the field as new or has it sent again.
It also checks before it proposes, and in an older format afterwards.

**Cost.** One more lookup for each repeated field, if the catalog has changed meanwhile.

**Tests.** `tests/simulations/test_lasting.py`.
