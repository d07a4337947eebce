"""A real OIDC provider on loopback: Debian's Glewlwyd, set up through its own API."""

import contextlib
import json
import shutil
import sqlite3
import subprocess
import time
from pathlib import Path

import jwt
import requests
from cryptography.hazmat.primitives.asymmetric import rsa

from cubelake.config import Grant, SignInConfig, save_config
from cubelake.local.ports import is_listening, reserve_port
from tests.lake import eventually

PASSWORD = "a long password"
SCOPE = "lake"  # Glewlwyd gives the scope as a token's audience.
TEAMS = {"ana": "analysts", "pia": "p1", "max": "modellers", "ada": "admins", "guest": "visitors"}
GRANTS = [
    Grant(claim="team", value="analysts"),
    Grant(claim="team", value="p1", projects=["p1"]),
    Grant(claim="team", value="modellers", role="write", site="orca", projects=["p1"]),
    Grant(claim="team", value="admins", role="admin"),
]
CONFIG = """
port={port}
bind_address="127.0.0.1"
external_url="{url}"
login_url="login.html"
api_prefix="api"
static_files_path="{folder}/pages/"
static_files_mime_types=(
  {{extension=".html"; mime_type="text/html"}}, {{extension=".css"; mime_type="text/css"}},
  {{extension=".js"; mime_type="text/javascript"}}, {{extension=".json"; mime_type="text/json"}}
)
allow_origin="*"
log_mode="file"
log_level="DEBUG"
log_file="{folder}/log"
cookie_secure=0
admin_scope="g_admin"
profile_scope="g_profile"
user_module_path="{usr}/lib/glewlwyd/user"
user_middleware_module_path="{folder}/none"
client_module_path="{usr}/lib/glewlwyd/client"
user_auth_scheme_module_path="{folder}/none"
plugin_module_path="{usr}/lib/glewlwyd/plugin"
hash_algorithm="SHA512"
database={{type="sqlite3"; path="{folder}/db"}}
"""


def new_key(name):
    private = rsa.generate_private_key(65537, 2048)
    return jwt.algorithms.RSAAlgorithm.to_jwk(private, True) | {"kid": name, "alg": "RS256"}


def sign(claims, key, kind="at+jwt"):
    return jwt.encode(claims, jwt.PyJWK(key), headers={"kid": key["kid"], "typ": kind})


def claims_of(token):
    return jwt.decode(token, options={"verify_signature": False})


class Provider:
    def __init__(self, folder):
        found = shutil.which("glewlwyd")
        assert found, "no Glewlwyd on PATH: run scripts/install-glewlwyd .tools .venv/bin"
        self.folder, self._program = folder, found
        self.port = reserve_port()
        self.url = f"http://127.0.0.1:{self.port}"
        self.issuer = f"{self.url}/api/oidc"
        self.keys, self.lifetime = [new_key("first")], 3600
        self._lay_out(Path(found).resolve().parents[1])

    def _lay_out(self, usr):
        folder = self.folder
        (folder / "none").mkdir()
        (folder / "config").write_text(
            CONFIG.format(port=self.port, url=self.url, folder=folder, usr=usr)
        )
        skipped = shutil.ignore_patterns("config.json", "*.map")
        shutil.copytree(usr / "share/glewlwyd/webapp", folder / "pages", ignore=skipped)
        shutil.copy(usr / "share/glewlwyd/templates/config.json", folder / "pages")
        schema = usr / "share/dbconfig-common/data/glewlwyd/install/sqlite3"
        with contextlib.closing(sqlite3.connect(folder / "db")) as database:
            database.executescript(f"PRAGMA synchronous=OFF; {schema.read_text()}")

    def __enter__(self):
        self.start()
        try:
            self._set_up()
        except BaseException:
            self.stop()
            raise
        return self

    def __exit__(self, *_):
        self.stop()

    def start(self):
        self.process = subprocess.Popen([self._program, "-c", self.folder / "config"])
        eventually(lambda: is_listening(self.port) or self.process.poll() is not None)
        assert self.process.poll() is None, (self.folder / "log").read_text()

    def stop(self):
        self.process.kill()
        self.process.wait()

    @contextlib.contextmanager
    def down(self):
        self.stop()
        try:
            yield
        finally:
            self.start()

    def session(self, user=None, password=PASSWORD):
        session = requests.Session()
        session.trust_env = False
        if user:
            credentials = {"username": user, "password": password}
            session.post(f"{self.url}/api/auth/", json=credentials).raise_for_status()
        return session

    def admin(self, method, path, body=None):
        with self.session("admin", "password") as session:  # as in every new Glewlwyd database
            answer = session.request(method, f"{self.url}/api/{path}", json=body)
        assert answer.ok, answer.text
        return answer

    def _set_up(self):
        users = self.admin("GET", "mod/user/database").json()
        users["parameters"]["data-format"]["team"] = {"read": True, "write": True}
        self.admin("PUT", "mod/user/database", users)
        self.admin("PUT", "mod/user/database/reset")
        for name in (SCOPE, "mail"):
            scope = {"name": name, "display_name": name, "password_required": True, "scheme": {}}
            self.admin("POST", "scope/", scope)
        self.admin("POST", "mod/plugin/", self._plugin())
        self.admin("POST", "client/", self._client([self.url]))
        for user, team in TEAMS.items():
            self.add_user(user, team)

    def add_user(self, user, team):
        account = {"username": user, "password": PASSWORD, "team": team}
        self.admin("POST", "user/", account | {"scope": [SCOPE, "mail", "g_profile"]})
        with self.session(user) as session:  # The user has consented before.
            consent = session.put(f"{self.url}/api/auth/grant/cubelake", json={"scope": SCOPE})
            consent.raise_for_status()

    def _client(self, pages):
        flows = ["code", "refresh_token", "device_authorization", "password"]
        client = {"client_id": "cubelake", "name": "cubelake", "confidential": False, "scope": []}
        return client | {"redirect_uri": pages, "authorization_type": flows}

    def _plugin(self):
        claims = {"team": "team", "username": "preferred_username"}
        flows = ("code", "refresh", "device", "password")
        parameters = {f"auth-type-{flow}-enabled": True for flow in flows} | {
            "iss": self.issuer,
            "jwks-private": json.dumps({"keys": self.keys}),
            "default-kid": self.keys[0]["kid"],
            "access-token-duration": self.lifetime,
            "refresh-token-one-use": "always",
            "allow-non-oidc": True,
            "pkce-allowed": True,
            "pkce-required": True,
            "device-authorization-interval": 1,
            "additional-parameters": [
                {"user-parameter": own, "token-parameter": claim} for own, claim in claims.items()
            ],
        }
        return {"module": "oidc", "name": "oidc", "display_name": "OIDC", "parameters": parameters}

    def change(self, **changes):
        """Takes `keys`, of which the first signs, and the `lifetime` of new tokens."""
        vars(self).update(changes)
        self.admin("PUT", "mod/plugin/oidc", self._plugin())
        self.admin("PUT", "mod/plugin/oidc/reset")

    def serve(self, cluster):
        """What an operator does: registers the page's addresses, and reloads the config."""
        config = cluster.config
        pages = [f"{url}/" for urls in config.urls().values() for url in urls]
        self.admin("PUT", "client/cubelake", self._client(pages))
        config.sign_in = SignInConfig(
            issuer=self.issuer,
            client_id="cubelake",
            audience=SCOPE,
            scope=SCOPE,
            subject_claim="preferred_username",
            grants=GRANTS,
        )
        save_config(config, cluster.config_path)
        cluster.reload()

    def token(self, user, scope=SCOPE):
        form = {"grant_type": "password", "username": user, "password": PASSWORD, "scope": scope}
        with self.session() as session:
            answer = session.post(f"{self.issuer}/token", form)
        assert answer.ok, answer.text
        return answer.json()["access_token"]

    def confirm(self, user, address):
        """What the user's browser does with the address that `cubelake login` shows."""
        with self.session(user) as session:
            answer = session.get(f"{address}&g_continue", allow_redirects=False)
        assert "deviceComplete" in answer.headers["Location"], answer.headers


def outlive(token):
    time.sleep(max(0.0, claims_of(token)["exp"] + 0.2 - time.time()))
