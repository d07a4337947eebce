# The seeds of format 7

No full seed had run since uploads without a project are refused. These ran with `python -m checks.simulation --seed N --seconds 100`, each on the newest commit when it began, so the seed chose its faults and set-up.

## What they found

| Seeds | Rule | Whose mistake | Now |
| --- | --- | --- | --- |
| 6, of 60 s | A site does not recover | The lake's: [3501](bugs/3501-a-repair-that-never-ends.md) | Fixed |
| 10692005 | An unexpected `Conflict` | The lake's: [3550](bugs/3550-a-request-outlasts-the-account-that-it-compares.md) | Fixed |
| 10692005 | Failing jobs | The simulator's. The fix of 3501 gave a function that it wraps another argument, and no seal worked for eight minutes' commits | Fixed |
| 10691003 | A step and its withdrawal are out of turn | The judge's: [3802](bugs/3802-one-withdrawal-for-two-rivals.md) | Fixed |
| 10692002, 10694004, 10696001 | A hung disk costs more than seconds | The workload's. A writer was asked for its project, because another site was silent, and its client tried again for 20 s before it named one. A disk hung meanwhile | A stream's writer names it after 2 s |
| 10695001, 10697001 | A sound site refuses its own client | The workload's. Its uploads over bare HTTP never named a project, though the refusal says to | They do |
| 10695001 | A site asks for the project of a run that it has saved | The workload's. It took a job's run and the one that is joined to it for one, though their keys differ | They are two |

The last three change the workload and no rule. An excuse for such a wait was not added. The judge now sees every refusal that lasts 2 s, where it saw only those that lasted 20, and writers behind a cut stand still for less of it.
