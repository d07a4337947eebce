"""Judges who was let in."""

from collections.abc import Iterator

from checks.promises.judge.findings import Finding, Promise
from checks.promises.judge.history import History
from checks.promises.record import Knock, Revoke

SPREAD = 5.0  # seconds that a revocation may take to reach every gateway, when nothing is broken


def judge_tokens(history: History) -> Iterator[Finding]:
    revocations = {revoke.subject: revoke for revoke in history.all(Revoke)}
    for knock in history.all(Knock):
        revoke = revocations.get(knock.subject)
        if knock.error == "unauthorized" and not (revoke and revoke.start < knock.end):
            yield Finding(Promise.ACCESS, "a good token is refused", str(knock), knock.start)
        elif not knock.error and revoke and not revoke.error:
            due = revoke.end + SPREAD
            is_unheard = not knock.final and history.may_not_have_heard(
                revoke.site, knock.site, due, knock.start
            )
            if knock.start > due and not is_unheard:
                yield Finding(Promise.ACCESS, "a revoked token works", str(knock), knock.start)
