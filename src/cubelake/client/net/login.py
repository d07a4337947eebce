"""Signing in at the centre's OIDC provider, and the saved sign-in, which renews itself.

It uses the device flow (RFC 8628), which also works on a machine that has no browser.
"""

import base64
import contextlib
import hashlib
import http.client
import os
import secrets
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import quote, urlencode

import msgspec

from cubelake.client.net.tokens import checked_token
from cubelake.errors import CubelakeError, Unauthorized, Unavailable
from cubelake.protocol.access import SignIn

T = TypeVar("T")
DEVICE_GRANT = "urn:ietf:params:oauth:grant-type:device_code"
PROVIDER_WAIT = 10.0
# For the answer to a renewal that has been sent, which may spend a refresh token however late.
LEAST_ANSWER_WAIT, MOST_ANSWER_WAIT = 60.0, 300.0
RETRY_PAUSE = 30.0  # after a renewal has failed, while the token still works


class Prompt(msgspec.Struct):
    """Where the user is to confirm the sign-in."""

    device_code: str
    user_code: str
    verification_uri: str
    expires_in: float
    verification_uri_complete: str | None = None
    interval: float = 5.0


class Granted(msgspec.Struct):
    access_token: str
    expires_in: float = 300.0
    refresh_token: str | None = None


class Refusal(msgspec.Struct):
    error: str
    error_description: str = ""


class Saved(msgspec.Struct):
    """Times are by this machine's clock, so it need not agree with the provider's."""

    url: str
    authority: str | None  # the lake's, as PEM text
    provider: SignIn
    token: str = ""
    refresh_token: str | None = None
    renew_at: float = 0.0
    expires: float = 0.0

    def take(self, granted: Granted) -> None:
        self.token = checked_token(granted.access_token)
        self.refresh_token = granted.refresh_token or self.refresh_token
        self.renew_at = time.time() + granted.expires_in / 2
        self.expires = time.time() + granted.expires_in


def login_path(url: str) -> Path:
    settings = Path(os.environ.get("XDG_CONFIG_HOME") or os.path.expanduser("~/.config"))
    return settings / "cubelake" / "logins" / f"{quote(url.rstrip('/'), safe='')}.json"


def sign_in(
    url: str, authority: str | None, provider: SignIn, show: Callable[[Prompt], None]
) -> None:
    """Waits until the user has confirmed what `show` tells them, and saves the sign-in."""
    if provider.device_authorization_endpoint is None:
        raise Unauthorized(f"{provider.issuer} does not offer the device flow, which this needs")
    form = {"client_id": provider.client_id, "scope": provider.scope}
    verifier = secrets.token_urlsafe(32)  # PKCE (RFC 7636), which a provider may demand here too
    form |= {"code_challenge": _challenge(verifier), "code_challenge_method": "S256"}
    prompt = _accepted(_post(provider.device_authorization_endpoint, form, Prompt))
    show(prompt)
    saved, path = Saved(url, authority, provider), login_path(url)
    saved.take(_await_confirmation(provider, prompt, verifier))
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    with _locked(path):
        _write(path, saved)


def sign_out(url: str) -> bool:
    """Returns whether there was a sign-in to forget."""
    if not (path := login_path(url)).exists():
        return False
    with _locked(path):
        path.unlink(missing_ok=True)
    return True


class Login:
    """A saved sign-in. Any number of threads and processes can share its file."""

    def __init__(self, path: Path, saved: Saved) -> None:
        self.path, self.saved = path, saved

    @classmethod
    def find(cls, path: Path) -> "Login | None":
        return cls(path, saved) if (saved := _read(path)) else None

    def token(self) -> str:
        """Past half its life it is renewed in the background, so no call waits for the provider."""
        now, token = time.time(), self.saved.token
        if now >= self.saved.expires:
            self.renew(token)
        elif now >= self.saved.renew_at:
            self.saved.renew_at = now + RETRY_PAUSE
            # Not a daemon: to exit in the middle would lose a refresh token that works only once.
            threading.Thread(target=self._renew_if_due, daemon=False).start()
        return self.saved.token

    def renew(self, stale: str) -> None:
        """Replaces that token, unless another thread or process just has."""
        try:
            with _locked(self.path):
                saved = self._reread()
                if saved.token == stale or time.time() >= saved.expires:
                    self._refresh(saved)
        except (CubelakeError, OSError) as error:
            raise Unauthorized(
                f"the sign-in cannot be renewed ({error}): run `cubelake login {self.saved.url}`"
            ) from error

    def _renew_if_due(self) -> None:
        with contextlib.suppress(CubelakeError, OSError), _locked(self.path, wait=False):
            saved = self._reread()
            if time.time() >= saved.renew_at:
                saved.renew_at = time.time() + RETRY_PAUSE
                _write(self.path, saved)  # If this fails, other commands do not try at once.
                self._refresh(saved)

    def _reread(self) -> Saved:
        if (saved := _read(self.path)) is None:
            raise Unauthorized("you have signed out")
        self.saved = saved
        return saved

    def _refresh(self, saved: Saved) -> None:
        if saved.refresh_token is None:
            raise Unauthorized("the provider gave no refresh token")
        form = {"grant_type": "refresh_token", "refresh_token": saved.refresh_token}
        form["client_id"] = saved.provider.client_id
        wait = min(max(saved.expires - time.time(), LEAST_ANSWER_WAIT), MOST_ANSWER_WAIT)
        saved.take(_accepted(_post(saved.provider.token_endpoint, form, Granted, wait)))
        _write(self.path, saved)


def _challenge(verifier: str) -> str:
    return base64.urlsafe_b64encode(hashlib.sha256(verifier.encode()).digest()).decode().rstrip("=")


def _await_confirmation(provider: SignIn, prompt: Prompt, verifier: str) -> Granted:
    form = {"grant_type": DEVICE_GRANT, "device_code": prompt.device_code}
    form |= {"code_verifier": verifier, "client_id": provider.client_id}
    pause, deadline = prompt.interval, time.monotonic() + prompt.expires_in
    while time.monotonic() < deadline:
        time.sleep(pause)
        try:
            answer = _post(provider.token_endpoint, form, Granted)
        except Unavailable:  # RFC 8628 has it ask again, and less often.
            pause = min(2 * pause, max(pause, RETRY_PAUSE))
            if time.monotonic() + pause >= deadline:
                raise
            continue
        match answer:
            case Refusal("authorization_pending"):
                pass
            case Refusal("slow_down"):
                pause += 5
            case _:
                return _accepted(answer)
    raise Unauthorized("the sign-in was not confirmed in time")


class _Patient(urllib.request.HTTPSHandler, urllib.request.HTTPHandler):
    """Waits longer for the answer than for the connection."""

    def __init__(self, answer_wait: float) -> None:
        super().__init__()
        self._answer_wait = answer_wait

    def do_open(self, http_class: Any, req: urllib.request.Request, **options: Any) -> Any:
        wait = self._answer_wait

        class Connection(http_class):
            def connect(self) -> None:
                super().connect()
                self.sock.settimeout(wait)

        return super().do_open(Connection, req, **options)


def _post(url: str, form: dict[str, str], kind: type[T], answer_wait: float = 0.0) -> T | Refusal:
    request = urllib.request.Request(url, urlencode(form).encode(), {"Accept": "application/json"})
    # Plain HTTP is for loopback, and never goes by a proxy, which would see the tokens.
    proxies = urllib.request.ProxyHandler(None if request.type == "https" else {})
    opener = urllib.request.build_opener(proxies, _Patient(answer_wait or PROVIDER_WAIT))
    try:
        with opener.open(request, timeout=PROVIDER_WAIT) as reply:
            return msgspec.json.decode(reply.read(), type=kind, strict=False)
    except urllib.error.HTTPError as error:
        with error, contextlib.suppress(OSError, msgspec.MsgspecError):
            if error.code < 500 and error.code != 429:
                return msgspec.json.decode(error.read(), type=Refusal)
        if error.code == 429 or error.code >= 500:
            raise Unavailable(f"the provider at {url} answered with {error.code}") from error
        return Refusal(f"status {error.code}")
    except (OSError, http.client.HTTPException, msgspec.MsgspecError) as error:
        raise Unavailable(f"no answer came from the provider at {url}: {error}") from error


def _accepted(answer: T | Refusal) -> T:
    if isinstance(answer, Refusal):
        raise Unauthorized(f"the provider refused: {answer.error_description or answer.error}")
    return answer


def _read(path: Path) -> Saved | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=Saved)
    except (OSError, msgspec.MsgspecError):
        return None


def _write(path: Path, saved: Saved) -> None:
    """Only its owner can read the file, and nobody sees it half written."""
    with tempfile.NamedTemporaryFile(dir=path.parent, delete=False) as draft:
        draft.write(msgspec.json.encode(saved))
    os.replace(draft.name, path)


@contextlib.contextmanager
def _locked(path: Path, *, wait: bool = True) -> Iterator[None]:
    """A refresh token may work only once. Where files cannot be locked, this does nothing."""
    with path.with_suffix(".lock").open("w") as lock, contextlib.ExitStack() as held:
        with contextlib.suppress(ImportError, OSError):
            import fcntl

            try:
                fcntl.flock(lock, fcntl.LOCK_EX | (0 if wait else fcntl.LOCK_NB))
            except BlockingIOError:
                raise Unavailable("another command is renewing the sign-in") from None
            held.callback(fcntl.flock, lock, fcntl.LOCK_UN)  # A forked child may have it open too.
        yield
