"""A sign-in whose real provider stalls in the middle of a renewal."""

import signal
import time

from cubelake.client.net import login
from cubelake.errors import Unauthorized
from cubelake.protocol.access import SignIn
from tests.provider import SCOPE, Provider, outlive

URL, LIFETIME, WAIT = "https://lake.invalid", 6, 0.5


def test_a_sign_in_outlasts_a_stall_of_under_half_a_tokens_life(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    with Provider(tmp_path) as provider:
        provider.change(lifetime=LIFETIME)
        ends = [f"{provider.issuer}/{end}" for end in ("auth", "token", "device_authorization")]
        login.sign_in(
            URL,
            None,
            SignIn(provider.issuer, "cubelake", SCOPE, *ends),
            lambda prompt: provider.confirm("ana", prompt.verification_uri_complete),
        )
        saved = login.Login.find(login.login_path(URL))
        time.sleep(LIFETIME / 2)
        with monkeypatch.context() as impatient:
            impatient.setattr(login, "PROVIDER_WAIT", WAIT)
            provider.process.send_signal(signal.SIGSTOP)
            first = saved.token()
            time.sleep(3 * WAIT)
            provider.process.send_signal(signal.SIGCONT)
        outlive(first)
        refusal = None
        try:
            saved.renew(first)
        except Unauthorized as error:
            refusal = error
        assert refusal is None
