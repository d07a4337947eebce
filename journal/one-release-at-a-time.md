# One release at a time, and one format in the live rules

## The problem

Until format 6 a lake was upgraded one process at a time. Every writer therefore had to know what the last release could read, and every rule which format it was in. A review counted 232 lines that handled versions in 85 files outside the catalog, format tests in 25 of the catalog's live files, and 23 bugs of upgrades. The read path was about to be redesigned, and two read protocols would have had to run side by side.

## The decision

A lake is stopped for a new format. It costs operators one planned outage for each release that changes the format. Rolling restarts within a format stay.

- **Each site migrates alone,** in the one log entry with which its first gateway opens the catalog. Formats 1 to 4 had always been opened so, and that entry is atomic, so a crash needed no new mechanism. A separate `upgrade` command was considered. It would have needed the same proof that the store is the site's latest, and restored backups would still have had to be migrated at their start.
- **Every call begins with its format,** and any other number is refused. A gateway that hears one takes no changes for a lease.
- **Older Python clients are refused.** They name no format, so they are known by sending `Cubelake-Tiles` without a `User-Agent`. The headers by which a reader of frames says what it understands are documented, and stay. One form of a reduction's basis replaces five.

## Taking the formats out of the rules

A stored log must replay as it did, and its format tests lay deep inside rules that the present format shares.

| Option | Result |
| --- | --- |
| A frozen copy of all rules in `migrations` | About 5,500 more lines. Not built. |
| Require a checkpoint by the old release first | A crashed lake, or a backup, would not open. Not built. |
| Dispatch by record only | The tests lie up to five calls deep, so most callers would be copied. Not built. |
| Mark a rule `@revised`, and swap in its earlier form during a replay | Chosen. 50 rules are marked. 21 of them simply did not exist before some format, which takes one line each. |

The chosen way is not free: it added 574 lines, mostly the copies of functions that had mixed two formats. The deletions before it had removed 570, so the gain is in what a reader of the live code must know, and not in lines.

To check it, the release of format 6 ran its own model tests while 18,216 records were captured with the state before each: 2,334 in format 1, 2,666 in 2, 736 in 3, 3,190 in 4, 2,954 in 5 and 6,336 in 6. Both releases then applied each record. No outcome and no table differed. `tests/compatibility/test_replays.py` keeps a smaller form of that check, on the twelve stored lakes.

Three things that read older data are still outside `catalog/migrations`, since the layers keep them from being imported there or they can arrive at any time: the rereading of format 1's headers (`gateway/upkeep/catalog/rereading.py`), the comparison before an unheard takeover of format 5 (`gateway/runs/older_news.py`), and a node's screening of fields from before format 5. Orders of formats 3 and 4 can still arrive as news, so their rule is a live one (`catalog/runs/site_orders.py`).

## What the rolling upgrade had done besides

Two guarantees had rested on a site's waiting in its old format. Both were found by reading what the wait was for.

1. **Takeovers of format 5** had to reach every site before any moved. They are now marked by their stamps, and keep their rule wherever they arrive: see [2742](bugs/2742-an-upgrade-forgets-a-takeover.md). The plan was to delete `older_news.py`. Without its comparison, a late takeover would hide a field that the upload had only repeated, which is the only copy.
2. **Every disk had noted an era** before format 6, after which a disk without one must prove itself. A site that is migrated from an earlier format now logs `NoteEras` once all its disks have one.

## Each deleted test, and what replaces it

The replacements are in `tests/compatibility/test_earlier_releases.py` unless another file is named. "Refusal" means `test_a_call_of_another_format_is_refused_by_name_and_stops_changes` in `tests/catalog/test_format_gate.py`, together with `test_nothing_is_saved_or_answered_with_a_site_of_another_release`, which now also runs against formats 5 and 6. "Client" means `test_an_earlier_client_is_told_to_upgrade_and_changes_nothing`, which runs the clients of formats 4 to 6.

| Deleted or changed | Now |
| --- | --- |
| `test_a_rolling_upgrade_from_the_last_release_loses_and_hides_nothing` | `test_an_upgrade_that_is_killed_at_each_step_loses_and_hides_nothing` in `test_stopped_upgrade.py`, on SQLite and on etcd. The same load runs before and after, and no call may wait for the upgrade any more. Every process is killed after each of six durable steps. The check's option `--order` went. |
| `test_nothing_is_saved_or_answered_with_a_site_of_too_old_a_release` | The same under its new name, with two more formats. |
| `test_a_subscriber_resumes_and_acknowledges_at_a_site_of_the_last_release` | `test_a_subscriber_resumes_and_acknowledges_steps_of_the_last_release`, with both sites upgraded. |
| `test_neither_a_rollback_nor_a_rescue_moves_the_format` | `test_a_site_that_is_half_upgraded_names_the_rest_and_can_go_back`, and `test_a_rescue_migrates_what_the_last_release_left`. |
| `test_it_moves_to_the_newest_format_only_once_every_process_is_there` | `test_it_is_migrated_only_once_every_node_is_heard_and_marks_each_disk` in `test_stored_clusters.py`. Its helper `start_and_lose` no longer holds the format back. |
| `test_an_extension_outlasts_a_stopped_end_in_format_5` | The same name. It demanded a refusal "until the upgrade is finished". It now demands that the site holds its steps, and gets the extension when the other returns. |
| `test_a_correction_has_an_extension_from_format_5` | The same, with all sites restarted at once. |
| `test_a_closed_site_applies_a_takeover_of_format_5_before_the_lake_moves` | `test_a_closed_site_applies_a_takeover_of_format_5`, without the wait and with the same last assertion. |
| The two tests of `test_backups_of_format_5.py` | Unchanged, and no longer expected to fail. |
| `test_a_site_leaves_format_1_before_it_serves_and_then_writes_format_5` | `test_a_site_leaves_its_stored_format_in_one_entry_before_it_serves` in `test_format_gate.py`, for formats 1 to 6. |
| `test_a_later_type_is_noticed_inside_a_record`, `test_a_later_field_needs_the_newest_format_if_it_is_set_and_is_left_out_before`, `test_a_record_without_newer_facts_is_sent_as_format_5_reads_it` | Nothing older is written. Refusal. |
| `test_a_call_of_a_newer_format_cannot_be_read_as_an_older_one`, `test_the_last_release_does_not_take_an_upgraded_site_for_one_of_format_2`, `test_a_gateway_of_format_4_refuses_an_only_that_it_would_ignore`, `test_a_site_of_the_last_release_is_sent_nothing_that_it_would_pass_over` | Refusal. |
| `test_an_older_process_gets_only_plans_that_it_would_make_too`, `test_an_older_client_is_told_if_it_would_count_from_another_day` | Refusal, and client. |
| The last assertion of `test_an_older_client_gets_no_date_of_a_calendar` | Client. The rest stays, as `test_a_reader_of_frames_gets_a_calendars_times_only_if_it_asks`. |
| `test_a_client_of_the_last_release_interpolates_its_own_statistics` | The same under a new name. It looks at the reduction, where it looked at the basis's type. |
| `test_no_attempt_replaces_a_field_until_the_upgrade_ends` | No site serves in format 5. `test_a_site_leaves_its_stored_format_in_one_entry_before_it_serves`. |
| `test_new_steps_go_on_with_claims_that_an_older_site_can_read`, `test_a_site_in_format_5_compares_an_upload_before_it_takes_its_restart`, `test_news_of_a_silent_sites_upload_waits_until_it_hides_nothing` | Their forms for migrated sites, in the same file, `tests/simulations/test_claims_in_an_upgrade.py`. |
| The case of format 4 in `test_stripes_with_other_orders_of_disks_are_rebuilt_by_one_call_to_each` | No node serves in that format. The other case stays. |
| Model tests that read a catalog of formats 2 to 4 before migrating it | Unchanged assertions. The readers that they compare with moved from the product to `tests/simulations/older_readers.py`. |

The stored lake of format 6 is new, with `test_format_6.py`.

## The scripts that reproduced old bugs

Seven of them ran an earlier release. Only the first needs two releases at once, and so can no longer run.

| Script | Test |
| --- | --- |
| `upgrade_hides_moved_run` | `test_nothing_is_saved_or_answered_with_a_site_of_another_release[2]`: the upgraded site acknowledges nothing. |
| `foreign_old_disk_accepted` | `test_a_disk_of_another_stored_lake_is_refused_though_they_were_fed_alike` in `test_stored_clusters.py` |
| `old_tokens_outlive_their_issuer` | `test_tokens_of_unknown_issuer_end_with_any_admin_but_not_with_a_reader` in `tests/security/test_issuers.py` |
| `position_from_0_2_is_refused` | `test_a_position_of_format_2_resumes` |
| `upgrade_hides_gaps_at_another_site` | `test_a_run_that_returned_keeps_its_gaps` in `test_runs_that_moved.py` |
| `upgrade_reinstates_replaced_step` | `test_an_upgrade_supersedes_what_a_restart_of_format_2_found_withdrawn` in `tests/simulations/test_reinstating.py` |

The five that had been fixed were run again, and pass. The seventh, `upgrade_refuses_run_that_moved`, passes since [1872](bugs/1872-an-upgrade-misjudges-a-run-that-moved.md) was fixed.

## What each migration converts

[Stored formats](../docs/formats.md#opening-an-older-lake) says how an older lake is opened, and what upkeep does afterwards.

| From format | The migration |
| --- | --- |
| 5 or earlier | Marks the attempts' claims that were made until then. They still hide fields at a site that first hears of them later, once it can compare bytes with the uploading site. |
| 4 or earlier | Gives each saved step its version, and each open run to the writers of its sites. Earlier copies do not record their original, so the lake compares them by their bytes. If a run's output became more frequent at some date, its earlier intervals become declared schedules for their dates. |
| 3 or earlier | Gives each hidden field its own state. Withdrawn fields that have since been replaced become superseded. |
| 2 or earlier | Gives each simulation its record, attempts and schedule. |
