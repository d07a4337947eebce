# 205. A correction or restart buries a withdrawn neighbour

**Status:** fixed.

**Found by** models testing simulations, and a review of the design.

**How it showed.** One field of a step was withdrawn, and the other corrected. The first could then never be reinstated, or came back unseen by restarts,
so that no attempt could write or hide that step (M10, M4).

**Cause.** The correction hid the emptied step whole, as superseded. That overwrote the state of the withdrawn field.

**Fix.** That of [204](204-reinstate-serves-a-replaced-field.md). A step's own veil now says only that nothing can be read, and says `superseded` only if every field is.
The upgrade gives buried fields their state back.

**Cost.** As for 204.

**Tests.** `tests/simulations/test_reinstating.py`.
