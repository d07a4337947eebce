"""The token that a client sends."""

import os

from cubelake.errors import Unauthorized


def given_or_set(token: str | None) -> str:
    return checked_token(token or os.environ.get("CUBELAKE_TOKEN"))


def checked_token(token: str | None) -> str:
    token = (token or "").strip()
    if not token:
        raise Unauthorized(
            "no token: pass token= or --token, set CUBELAKE_TOKEN, or run `cubelake login URL`"
        )
    if not (token.isascii() and token.isprintable()):  # http.client's own error would quote it
        raise Unauthorized("the token holds characters that no token has")
    return token
