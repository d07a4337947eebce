"""When a mirror may say that it has caught up."""

import random

from cubelake.gateway.replication.feeds import CaughtUp


def test_it_advances_though_one_source_releases_faster_than_another_answers():
    caught_up = CaughtUp(["near", "far"])
    for second in range(1, 20):
        caught_up.note_release("near", second)
        caught_up.note_whole_pass("near", second, second)
        if second % 2 == 0:
            caught_up.note_whole_pass("far", second - 2, second - 2)
    assert caught_up.time(20, 20) == 16


def test_it_never_passes_a_step_that_no_pass_has_seen():
    """Each step is saved at one source, and may be copied to another and released there."""
    sites, advances = "abc", 0
    for seed in range(200):
        dice, caught_up = random.Random(seed), CaughtUp(sites)
        held, released = {site: set() for site in sites}, set()
        saved, seen, running = [], set(), {}
        for now in range(150):
            site, other = dice.sample(sites, 2)
            match dice.choice(["save", "move", *["ask"] * 6]), running.get(site):
                case "save", _:
                    held[site].add(now)
                    saved.append(now)
                case "move", _ if held[site]:
                    held[other].add(step := max(held[site]))
                    held[site].remove(step)
                    released.add(site)
                case "ask", None:
                    running[site] = now, set(held[site]), site in released
                    released.discard(site)
                case "ask", (began, steps, has_released):
                    del running[site]
                    seen |= steps
                    if has_released:
                        caught_up.note_release(site, now)
                    caught_up.note_whole_pass(site, began, began)
            time = caught_up.time(now, now) or 0
            assert seen >= {step for step in saved if step < time}, seed
        advances += time > 50
    assert advances > 100
