# Breaking format 7

A model that wrote none of the code tried to make the new paths lose data or answer wrongly. [Its review of the checks](checks-under-format-7.md) is on another page.

It found [3801](bugs/3801-a-restore-of-three-machines-forgets-changes.md) by reading: with flash, a restore of three machines could forget acknowledged changes. That is fixed.
