# 228. A correction outlives its neighbours

**Status:** fixed.

**Found by** a model that reproduced the known issues.

**How it showed.** A correction without `expires` got the default 28 days. Once the steps around it had expired, `date=all` was refused (Q12).
`extend` of named dates failed if the original had expired, though its copy was extended (M12). A copy of every other day is called whole at its own site.

**Cause.** The default expiry applied to corrections too. `extend` added up each site's expired steps. A site infers an undeclared schedule from its own steps.

**Fix.** A correction that names no expiry gives each step that of the fields it replaces, and lengthens nothing that it repeats.
`extend` counts a step as expired only if no site has it.

From format 4 on, a copy takes its original's spacing between its own first and last steps, so it is judged alone as it is beside the original.

**Cost.** A correction no longer extends its step by itself. A copy that is meant to be thinner, such as the midnights of an hourly run, must be read by its own times or be declared. Copies from before format 4 keep their own spacing until `copy` is called again.

**Tests.** `tests/cluster/simulations/test_amending.py`.
