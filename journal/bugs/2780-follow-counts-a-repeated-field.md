# 2780. `--follow` counts a repeated field

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** A job whose steps repeat a message died before its last field. The half step had as many messages as `--fields`, and was saved.

**Cause.** `follow` counted messages.

**Fix.** It counts different fields. The number of messages counts too if the step has every variable of the one before, since its user may have counted those.

**Cost.** A pipe of one step with a repeated message needs the number of different fields.

**Tests.** `test_a_repeated_message_makes_up_for_no_field` in `tests/cli/test_following.py`.
