"""An admin who issues readers' tokens and revokes them, and the readers who show them."""

import itertools
import random

from checks.promises.record import Grant, Knock, Revoke
from checks.promises.workload.clients import Clients, Target

LIFETIME = "2h"  # outlasts the run, but not a clock that is hours fast
PATIENCE = 10.0


def issue_and_revoke(clients: Clients, dice: random.Random, pace: float) -> None:
    revoked: list[Revoke] = []
    for number in itertools.count():
        if not clients.rest(dice, 20 * pace):
            return
        subject, issued = f"check-{clients.expver}-{number}", None
        with clients.calling(grant := Grant(subject=subject, site=clients.pick_entry(dice))):
            issued = clients.lakes[grant.site].issue_token(subject, "read", lifetime=LIFETIME)
        if not issued:
            continue
        for url in dice.choices(gateways(clients), k=3):
            knock(clients, subject, issued["token"], url)
        which = dice.choice([{"id": issued["id"]}, {"subject": subject}])
        with clients.calling(revoke := Revoke(subject=subject, site=clients.pick_entry(dice))):
            clients.lakes[revoke.site].revoke(**which)
            revoke.token = issued["token"]
            revoked.append(revoke)
        for earlier in dice.choices(revoked, k=2) if revoked else []:
            knock(clients, earlier.subject, earlier.token, dice.choice(gateways(clients)))


def gateways(clients: Clients) -> list[str]:
    return [url for site, lake in clients.lakes.items() for url in lake.sites[site]]


def knock(clients: Clients, subject: str, token: str, url: str) -> None:
    reader = Target(clients.target.lake, token, clients.target.ca)
    (site,) = (site for site, lake in clients.lakes.items() if url in lake.sites[site])
    call = Knock(subject=subject, gateway=url, site=site)
    with clients.calling(call), reader.get(url, "/v1/sites", {}, PATIENCE) as response:
        response.read()
