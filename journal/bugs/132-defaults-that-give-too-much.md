# Two defaults gave away more than was meant

**Status.** Fixed.

**Found by.** A model trying the lake as a newcomer.

**How it showed.** With a folder as the lake, a command ran as the admin though `CUBELAKE_TOKEN` held a reader's token. A member who forgot `project` made a run public for good. Both only warned.

**Cause.** The folder's token came before the variable. No project meant open data, whoever wrote.

**Fix.** The variable comes first, also for `reload`. A member who names no project for keys that are new to the lake is refused, and says `-` to mean none. Behind a cut the lake cannot tell whether the keys are new, so it saves them in doubt as before. If they turn out to be new, they go to the member's project, or stay in doubt if there are several. Always giving them the member's project was rejected, since a program that meant open data would have lost its readers without a word.

**Cost.** Programs that begin open runs with a member's token must say so. An admin of the whole lake is in no particular project, and still begins an open run by default.

**Tests.** `test_a_folder_s_token_is_not_used_in_place_of_another` in `tests/security/test_commands.py`, and `test_a_member_who_names_no_project_opens_nothing` in `tests/operations/test_out_of_step.py`.
