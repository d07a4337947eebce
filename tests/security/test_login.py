"""What `login` sends to the provider."""

import hashlib
import re

from jwt.utils import base64url_decode

from cubelake.client.net import login
from cubelake.errors import Unavailable
from cubelake.protocol.access import SignIn


def test_the_device_flow_sends_a_fresh_challenge_and_proves_it(monkeypatch, tmp_path):
    forms = []

    def post(url, form, kind):
        forms.append(form)
        return login.Granted("t") if kind is login.Granted else login.Prompt("d", "u", "", 9, "", 0)

    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    monkeypatch.setattr(login, "_post", post)
    for _ in range(2):
        login.sign_in("lake", None, SignIn("id", "cubelake", "", "code", "token", "device"), print)
    begun, polled, again, _ = forms
    assert begun["code_challenge_method"] == "S256" and "code_verifier" not in begun
    assert re.fullmatch(r"[\w-]{43}", begun["code_challenge"])
    assert re.fullmatch(r"[\w-]{43,128}", verifier := polled["code_verifier"])
    assert base64url_decode(begun["code_challenge"]) == hashlib.sha256(verifier.encode()).digest()
    assert again["code_challenge"] != begun["code_challenge"]


def test_the_wait_for_a_confirmation_outlasts_a_lost_answer(monkeypatch, tmp_path):
    answers = [login.Prompt("d", "u", "", 9, "", 0), Unavailable("timed out"), login.Granted("t")]

    def post(url, form, kind):
        if isinstance(answer := answers.pop(0), Exception):
            raise answer
        return answer

    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    monkeypatch.setattr(login, "_post", post)
    login.sign_in("lake", None, SignIn("id", "cubelake", "", "code", "token", "device"), print)
    assert login.Login.find(login.login_path("lake")).token() == "t"
