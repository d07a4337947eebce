"""One member's dealings with the running cluster: probing it, locking it, and being replaced."""

import asyncio
import contextlib
from functools import partial

import msgspec

from cubelake.catalog.stores.etcd.client import USER, EtcdClient, Refused, member_url
from cubelake.catalog.stores.etcd.wire import EtcdReply, Json, logged_read
from cubelake.config import LakeConfig, MemberConfig
from cubelake.errors import Unavailable

PROBE_WAIT = 2.0


class _Listed(msgspec.Struct):
    id: int = msgspec.field(name="ID")
    peer_urls: list[str] = msgspec.field(name="peerURLs", default_factory=list)
    name: str = ""  # empty until it has started
    learner: bool = msgspec.field(name="isLearner", default=False)


class _Members(EtcdReply):
    member: _Listed | None = None  # the one just added
    members: list[_Listed] = []


class _Standing(EtcdReply):
    leader: int = 0
    learner: bool = msgspec.field(name="isLearner", default=False)


class Membership:
    def __init__(self, config: LakeConfig, site: str, me: MemberConfig) -> None:
        members = config.sites[site].members
        self.client = EtcdClient.for_site(config, site, me.name)
        self.own_url = member_url(config, me.host, me.port)
        self.other_urls = [url for url in self.client.urls if url != self.own_url]
        self._own_peer_url = member_url(config, me.host, me.peer_port)
        self._by_peer_url = {member_url(config, m.host, m.peer_port): m for m in members}

    async def serves(self, url: str) -> bool:
        """Whether this member is part of a quorum now."""
        try:
            await self.client.call_member(
                url, "kv/txn", logged_read(), EtcdReply, timeout=PROBE_WAIT
            )
        except Unavailable:
            return False
        return True

    async def serving(self, urls: list[str]) -> list[str]:
        answers = await asyncio.gather(*map(self.serves, urls))
        return [url for url, serves in zip(urls, answers, strict=True) if serves]

    async def require_password(self) -> None:
        """Gateways cannot log in before this is done, so etcd never holds data unguarded."""
        if self.client.password is None:
            return
        steps: list[tuple[str, Json]] = [
            ("user/add", {"name": USER, "password": self.client.password}),
            ("role/add", {"name": USER}),
            ("user/grant", {"user": USER, "role": USER}),
            ("enable", {}),
        ]
        ask = partial(self.client.call_member, self.own_url, timeout=PROBE_WAIT, anonymous=True)
        with contextlib.suppress(Unavailable):
            await ask("kv/range", {"key": b"any"}, EtcdReply)  # refused if the work is done
            for path, body in steps:
                with contextlib.suppress(Refused):  # another supervisor may have been first
                    await ask(f"auth/{path}", body, EtcdReply)

    async def enrol_as_learner(self, url: str) -> tuple[int, list[MemberConfig]]:
        """Retire this member's id for good. Gives the new one, and who is in the cluster now."""
        members = (await self._change(url, "list", {})).members
        # etcd allows one learner, and one that was added for another config will never start.
        self._require_configured([one for one in members if one.name or not one.learner])
        for listed in members:
            if self._own_peer_url in listed.peer_urls or not self._is_configured(listed):
                await self._change(url, "remove", {"ID": listed.id})
        learner = {"peerURLs": [self._own_peer_url], "isLearner": True}
        changed = await self._change(url, "add", learner)
        self._require_configured(changed.members)
        if changed.member is None:
            raise Unavailable("etcd did not say which member it added")
        peer_urls = [peer_url for listed in changed.members for peer_url in listed.peer_urls]
        return changed.member.id, [self._by_peer_url[peer_url] for peer_url in peer_urls]

    def _is_configured(self, member: _Listed) -> bool:
        return set(member.peer_urls) <= set(self._by_peer_url)

    def _require_configured(self, members: list[_Listed]) -> None:
        if not all(map(self._is_configured, members)):
            peer_urls = [peer_url for listed in members for peer_url in listed.peer_urls]
            raise Unavailable(f"etcd's members {peer_urls} are not those of the config")

    async def promote(self, member_id: int) -> bool:
        """Make the learner a voter if it has caught up."""
        with contextlib.suppress(Unavailable):
            # etcd answers clients only once it has applied an entry that it proposed itself.
            standing = await self._standing(self.own_url)
            if not standing.learner:
                return True  # an earlier promotion, whose answer was lost
            # A follower would pass the request on without our token, and hang.
            for url in self.other_urls:
                if (await self._standing(url)).header.member_id == standing.leader:
                    await self._change(url, "promote", {"ID": member_id})
                    return True
        return False

    async def _standing(self, url: str) -> _Standing:
        return await self.client.call_member(
            url, "maintenance/status", {}, _Standing, timeout=PROBE_WAIT
        )

    async def _change(self, url: str, verb: str, body: Json) -> _Members:
        return await self.client.call_member(url, f"cluster/member/{verb}", body, _Members)
