# What the rules of runs could lose

## The problem

The catalog's rules and migrations, `runs`, `security`, and the gateway's runs, subscriptions, copies and maintenance have over 20,000 lines. Much of that grew by a rule for each bug. We hoped that 1,500 lines were dead or doubled, or had served only mixed releases and projects in doubt. That was wrong: about 170 went.

## How we looked

| Method | Found in these folders |
| --- | --- |
| Names that nothing uses, by vulture | Nothing |
| Members that no expression reads, by mypy's types, which tell equal names apart | One function of a migration |
| Defaults that no call overrides | Nothing |
| Reading about 12,000 of the lines | A dozen helpers that existed two or three times, and two calls that both described a step's fields. Repair's wait for older readers went with [3553](bugs/3553-a-drain-waits-for-a-dead-request.md) |

## Why so little

- **A rule of the catalog cannot be deleted.** A stored log must replay as it did, so a rule that the live code drops only moves to `migrations`. That holds for three ways of keeping a step from expiring, which one could replace.
- **A run may still be stored in doubt,** and [facts of format 5](one-release-at-a-time.md#what-the-rolling-upgrade-had-done-besides) may still arrive after an upgrade. The code for both is what is left of those states.
- **The rest is behaviour that the manual promises,** such as resuming by sequence, rivals, held steps and the order of events across sites.

So a large cut needs a smaller promise. The cheapest would be to open only checkpoints of format 6, and have older lakes pass through that release first. `migrations` and the live rules for orders of formats 3 and 4 would then go, which is about 2,000 lines. It was not done, since every stored format must open.
