"""Sound writes that are refused, as a user meets it on real processes."""

# Each closure is called within its own turn of the loop.

import http.server
import json
import os
import subprocess
import sys
import threading
import time

import jwt
from cryptography.hazmat.primitives.asymmetric import rsa

import cubelake
from cubelake.config import Grant, SignInConfig, save_config
from tests.as_a_user import attempt, day, grib, lake, show


def test_a_step_renews_a_refused_token(monkeypatch):
    key = public = None

    def new_key():
        nonlocal key, public
        private, about = (
            rsa.generate_private_key(65537, 2048),
            {"kid": os.urandom(4).hex(), "alg": "RS256"},
        )
        key, public = (
            jwt.algorithms.RSAAlgorithm.to_jwk(one, True) | about
            for one in (private, private.public_key())
        )

    def token(subject):
        claims = dict(
            iss=issuer,
            aud="lake",
            sub=subject,
            groups=["team"],
            scope="openid",
            iat=time.time(),
            exp=time.time() + 3600,
        )
        return jwt.encode(claims, jwt.PyJWK(key), headers={"kid": key["kid"], "typ": "at+jwt"})

    class Provider(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            names = (
                "jwks_uri",
                "authorization_endpoint",
                "token_endpoint",
                "device_authorization_endpoint",
            )
            said = {name: f"{issuer}/{name}" for name in names} | dict(
                issuer=issuer, keys=[public], expires_in=3600, interval=0.1
            )
            said |= dict(
                device_code="d",
                user_code="u",
                verification_uri=issuer,
                access_token=token("ana"),
                refresh_token="r",
            )
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(said).encode())

        do_POST = do_GET

        def log_message(self, *_):
            pass

    new_key()
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Provider)
    issuer = f"http://127.0.0.1:{server.server_port}"
    threading.Thread(target=server.serve_forever, daemon=True).start()
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as c:
        monkeypatch.setenv("XDG_CONFIG_HOME", os.fspath(c) + "-home")
        config = c.config
        config.sign_in = SignInConfig(
            issuer=issuer, client_id="lake", grants=[Grant(value="team", role="write", site="orca")]
        )
        save_config(config, c.config_path)
        c.reload()
        subprocess.run(
            [sys.executable, "-m", "cubelake", "login", c.url()], check=True, capture_output=True
        )
        ana = cubelake.connect(c.url())

        def replace_key():
            new_key()
            ana.with_token(token("bob")).ls()

        def write():
            with ana.step() as step:
                step.put(grib(day(0)))
            return step.receipt.steps[0].status

        replace_key()
        got = [attempt(write) for _ in range(3)]
    assert got[0] == "saved", f"three tries: {[*map(show, got)]}"
