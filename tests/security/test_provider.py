"""A gateway's fetching of the provider's keys."""

import asyncio

import pytest

from cubelake.errors import Unauthorized, Unavailable
from cubelake.security import provider
from tests.provider import sign
from tests.security.test_claims import CONFIG, KEY


@pytest.mark.parametrize("turns", range(8))
def test_a_replaced_provider_stops_at_whatever_moment(turns, monkeypatch, tmp_path):
    async def refuse(issuer):
        raise OSError("down")

    async def pass_turns(count):
        for _ in range(count):
            await asyncio.sleep(0)

    async def scenario():
        fetching = asyncio.create_task(provider.Provider(CONFIG, "lynx", tmp_path).keep_fresh())
        await pass_turns(turns)
        fetching.cancel()
        await pass_turns(20)
        assert fetching.cancelled()

    monkeypatch.setattr(provider, "_fetch_published", refuse)
    asyncio.run(scenario())


def signed():
    claims = {"iss": CONFIG.issuer, "aud": "cubelake", "sub": "ana", "iat": 1, "exp": 2}
    return sign(claims | {"groups": ["analysts"]}, KEY)


def published(*keys):
    addresses = provider.Addresses(*[CONFIG.issuer] * 4)
    return provider.Published(addresses, provider.KeySet(list(keys)))


@pytest.mark.parametrize("left", [[], [{"kty": "RSA", "n": 5, "e": "?"}], [{"use": "enc"}]])
def test_a_withdrawn_key_opens_nothing_though_no_other_takes_its_place(left, monkeypatch, tmp_path):
    async def fetch(issuer):
        return answers.pop(0)

    public = {name: KEY[name] for name in ("kty", "n", "e", "kid")}
    answers = [published(public), published(*left)]
    monkeypatch.setattr(provider, "_fetch_published", fetch)
    running = provider.Provider(CONFIG, "lynx", tmp_path)
    asyncio.run(running._refresh())
    assert running.identify(signed())
    asyncio.run(running._refresh())
    for one in running, provider.Provider(CONFIG, "lynx", tmp_path):
        with pytest.raises(Unauthorized):
            one.identify(signed())


@pytest.mark.parametrize("answer", [b"HTTP/1.1 503 No\r\n\r\n", b"nonsense\r\n\r\n", b""])
@pytest.mark.parametrize("password", ["hunter2", "hunter2/#["])
def test_a_failed_fetch_does_not_show_the_proxys_password(
    answer, password, monkeypatch, tmp_path, caplog
):
    async def refuse(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(answer)
        writer.close()

    async def scenario():
        async with await asyncio.start_server(refuse, "127.0.0.1", 0) as proxy:
            address = f"http://lake:{password}@127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
            monkeypatch.setattr(provider, "_proxy_for", lambda url: address)
            await (one := provider.Provider(CONFIG, "lynx", tmp_path))._refresh()
        with pytest.raises(Unavailable, match="cannot read the keys") as refusal:
            one.identify(signed())
        assert "hunter2" not in f"{refusal.value}{caplog.text}"

    asyncio.run(scenario())
