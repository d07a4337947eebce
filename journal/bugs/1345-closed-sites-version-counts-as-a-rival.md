# 1345. During a maintenance, `withdraw(site=)` acts where it would be refused

**Status.** Fixed.

**Found by.** The reference model with `--mirrors --maintenance`, in seeds 163925, 200137 and 201482.

**How it showed.** `site` chooses between rival versions, and gets `BadRequest` where a step has no rival. If the rival at a closed site has already been replaced, a call for a part of the step is accepted instead. One for the whole step was still refused.

```sh
python -m checks.histories --seeds 200137:200138 --calls 'cut site=lynx; ingest members=1 days=2/4 site=orca attempt=3; ingest members=1 days=2/4 site=lynx attempt=3; heal; ingest members=1 days=2/4 site=orca replace again; close site=lynx; withdraw members=1 params=167 days=2/4 site=orca'
```

**Cause.** Two versions were either known to be the same, or rivals. A closed site's bytes cannot be read, so they counted as a rival, as lost ones did. A step's checksum that differed also made a rival of each of its fields, though only one need differ.

**Fix.** A comparison has three outcomes. A version is a rival if its digest differs, or if its step's checksum differs and no other field can be the reason. If no version is known to be a rival, and one cannot be compared, the call gets `Unavailable`, which names the site and three ways on. A lost version can still be withdrawn in favour of a sound one.

Little is given up: the version that such a call would keep cannot be read until the maintenance ends. We did not use the notes of equal bytes, since they would only turn one refusal into another.

**Tests.** `tests/simulation/rival_scenes.py`, and one for lost bytes in `tests/simulations/test_versions_behind_a_cut.py`. The model allows the new refusal only for a key that was uploaded twice, is at the closed site, and has no rival at the others. It still fails a call that acts without a rival.
