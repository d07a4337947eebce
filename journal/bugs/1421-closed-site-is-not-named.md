# Some commands do not say that a site is in maintenance

**Status.** Open. Nothing is lost, and no answer is wrong.

**Found by.** [A newcomer's trial](../newcomer-trial.md).

**How it shows.** Kestrel is in maintenance, and is switched off.

- `cubelake ls` shows Kestrel's rows like any others, though their fields cannot be read.
- `cubelake extend FOLDER` goes to the folder's first site. If that is Kestrel, it waits 20 s, and says only "lost the gateway ... Connection refused". `lake.mirrors()` gives the same error through any site.

**Meanwhile.** `cubelake status` names the closed site. The manual says to give another site's URL, and to name a site when listing mirrors.
