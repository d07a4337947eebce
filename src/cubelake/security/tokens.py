"""Signed tokens. Every site holds the federation's secret, so each can check a token alone."""

import hmac
import math
import re
import secrets
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Literal, NamedTuple, get_args

import jwt
import msgspec

from cubelake.errors import BadRequest, Forbidden, Unauthorized
from cubelake.host.files import write_private
from cubelake.runs import doubt

Role = Literal["read", "write", "admin"]
ROLES: tuple[Role, ...] = get_args(Role)  # each may do all that the earlier ones may
ALGORITHM = "HS256"
OWN_PREFIX = "eyJhbGciOiJIUzI1NiIsInR5cCI6IkpXVCJ9."  # the encoded header that names ALGORITHM
LONGEST_SUBJECT = 200
DRAWN_DIGITS = 16  # of a token's id. The rest show which secret signed it.
KNOWN_TOKENS = 10_000  # whose signatures a gateway remembers having checked
MOST_ISSUERS = 20  # in the chain of admins behind a token
READING_LIFETIME = 86400.0
FOLDER_TOKEN_ID = "token.id"  # a file beside the secret, which names the operator's admin token
FOLDER_SUBJECT = "admin"
SIGN_IN = "sign-in:"  # and a subject stand for the ids of all that subject's sign-ins
MOST_PROJECTS = 50  # of a token, which has to fit in a header
NO_PROJECT = "-"  # as an upload's project, it says that open data is meant
Projects = tuple[str, ...] | None  # whose simulations a caller may see. None for all
_PROJECT = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")


class Issuer(NamedTuple):
    """The admin's token or sign-in with which another token was issued."""

    subject: str
    site: str | None
    id: str
    after: float  # the last of that admin's revocations which had come before


class Identity(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a valid token says. Safe to log: the token cannot be made from it."""

    subject: str = msgspec.field(name="sub")
    role: Role
    site: str | None  # the one site that the bearer may change; None for no limit
    id: str = msgspec.field(name="jti")
    expires: float = msgspec.field(name="exp")
    issued: float = msgspec.field(name="iat", default=0.0)  # its place among revocations
    projects: tuple[str, ...] = ()
    signed_in: bool = False  # The token is the OIDC provider's, and not the lake's own.
    # Of such a bearer, who may only read one project and yet write to another.
    project_roles: tuple[tuple[str, Role], ...] = ()
    issuers: tuple[Issuer, ...] = ()  # the admin who issued it, that one's issuer, and so on
    sees_all: bool = False  # whether it reads for an admin of every site
    # Marks of the grants that its sign-in matched, or the sign-in of its first issuer.
    earned: tuple[str, ...] = ()
    earned_at: float = 0.0  # when the provider gave that sign-in, by its own clock

    @property
    def origin(self) -> Issuer:
        """The token or sign-in that this one goes back to, which may be itself."""
        return self.issuers[-1] if self.issuers else self.as_issuer()

    def as_issuer(self) -> Issuer:
        """A sign-in has one id for all its tokens, since its client renews any that is refused."""
        own_id = SIGN_IN + self.subject if self.signed_in else self.id
        return Issuer(self.subject, self.site, own_id, 0.0)

    def for_reading(self, now: float) -> "Identity":
        """Sees the same, for a while, and ends with this one, whose id it has."""
        return msgspec.structs.replace(
            self,
            role="read",
            expires=min(self.expires, now + READING_LIFETIME),
            project_roles=(),
            sees_all=self.sees is None,
        )

    def acting_as(self, role: Role) -> "Identity":
        """With only those projects in which the bearer has that role."""
        if role == "read" or not self.project_roles:
            return self
        least = ROLES.index(role)
        names = (name for name, own in self.project_roles if ROLES.index(own) >= least)
        return msgspec.structs.replace(self, projects=(*dict.fromkeys(names),))

    @property
    def sees(self) -> Projects:
        """An admin of every site could issue itself any token."""
        sees_all = self.sees_all or (self.role == "admin" and self.site is None)
        return None if sees_all else self.projects


def is_member(projects: Projects, project: str) -> bool:
    """Everyone is, of no project."""
    if projects is not None and doubt.is_stand_in(project):
        return doubt.is_in_all(projects, project)
    return not project or projects is None or project in projects


def check_project(name: str) -> str:
    if not _PROJECT.fullmatch(name):
        raise BadRequest(
            f"a project's name is 1 to 64 letters, digits and . _ -, which {name[:80]!r} is not"
        )
    return name


def is_subject(name: str) -> bool:
    return 0 < len(name) <= LONGEST_SUBJECT and name.isprintable()


def new_secret() -> bytes:
    return secrets.token_hex(32).encode()


def issue(
    secret: bytes,
    subject: str,
    role: str,
    *,
    site: str | None = None,
    lifetime: float,
    now: float | None = None,
    issued: float = 0.0,
    projects: Sequence[str] = (),
    issuers: tuple[Issuer, ...] = (),
    earned: tuple[str, ...] = (),
    earned_at: float = 0.0,
) -> str:
    """A token that every site accepts for `lifetime` seconds.

    `issued` places it among its subject's revocations, and by default before them all.
    """
    if role not in ROLES:
        raise BadRequest(f"unknown role {role!r}: choose from {', '.join(ROLES)}")
    if not is_subject(subject):
        raise BadRequest(f"a token's subject is 1 to {LONGEST_SUBJECT} printable characters")
    if role == "write" and site is None:
        raise BadRequest("a write token needs the site that it may write to")
    if not 0 < lifetime < math.inf:
        raise BadRequest("a token's lifetime must be positive and finite")
    if len(own := (*sorted(set(map(check_project, projects))),)) > MOST_PROJECTS:
        raise BadRequest(f"a token has at most {MOST_PROJECTS} projects")
    if len(issuers) > MOST_ISSUERS:
        raise BadRequest(
            f"this admin's token is the last of {MOST_ISSUERS} that each issued the next. Get one"
            " from the operator, or sign in"
        )
    now = time.time() if now is None else now
    identity = Identity(subject, role, site, _new_id(secret), now + lifetime, issued, own)
    origin = {"issuers": issuers, "earned": earned, "earned_at": earned_at}
    return sign(secret, msgspec.structs.replace(identity, **origin))


def write_folder_token(folder: Path, secret: bytes, lifetime: float) -> None:
    """Gives the operator's folder a fresh admin token, and names it for the gateways."""
    path, now = folder / FOLDER_TOKEN_ID, time.time()
    serial = max(serial_of(path.read_text()) + 1 if path.exists() else 0, int(now * 1000))
    admin = Identity(FOLDER_SUBJECT, "admin", None, f"{_new_id(secret)}-{serial}", now + lifetime)
    path.write_text(admin.id)
    write_private(folder / "token", sign(secret, admin).encode())


def serial_of(token_id: str) -> int:
    """It rises with each of a folder's tokens. It is 0 for others, and for earlier releases'."""
    serial = token_id.partition("-")[2]
    return int(serial) if serial.isdecimal() else 0


def sign(secret: bytes, identity: Identity) -> str:
    return jwt.encode(msgspec.to_builtins(identity), _signing_key(secret), ALGORITHM)


def may_be_signed_with(secret: bytes, identity: Identity) -> bool:
    """False for a token of a secret that has been replaced. Earlier releases' ids do not tell."""
    drawn, mark = identity.id[:DRAWN_DIGITS], identity.id[DRAWN_DIGITS:].partition("-")[0]
    return identity.signed_in or mark in ("", _mark(secret, drawn))


def _new_id(secret: bytes) -> str:
    drawn = secrets.token_hex(DRAWN_DIGITS // 2)
    return drawn + _mark(secret, drawn)


def _mark(secret: bytes, drawn: str) -> str:
    return hmac.digest(secret, f"cubelake token id {drawn}".encode(), "sha256")[:3].hex()


def verify(secret: bytes, token: str, now: float) -> Identity:
    """The bearer's identity. Errors never quote the token, since they may be logged."""
    try:
        # Expiry is judged below, on the caller's clock. The issuer's clock may be ahead of it.
        claims = jwt.decode(
            token,
            _signing_key(secret),
            [ALGORITHM],
            options={"verify_exp": False, "verify_iat": False},
        )
        identity = msgspec.convert(claims, Identity)
    except (jwt.InvalidTokenError, msgspec.ValidationError, UnicodeError):
        raise Unauthorized("the token is malformed, or not from this federation") from None
    require_unexpired(identity, now)
    return identity


def require_unexpired(identity: Identity, now: float) -> None:
    if now >= identity.expires:
        raise Unauthorized(f"the token of {identity.subject!r} has expired")


def require(identity: Identity, role: Role, site: str | None = None) -> None:
    """Refuse unless the bearer may act in `role`, at `site` if the action changes one."""
    if ROLES.index(identity.role) < ROLES.index(role):
        raise Forbidden(f"this needs the {role} role, and {identity.subject!r} has {identity.role}")
    if role != "read" and identity.site is not None and identity.site != site:
        raise Forbidden(f"{identity.subject!r} may change only the site {identity.site!r}")


def _signing_key(secret: bytes) -> jwt.Key:
    # The secret also admits peers. A derived key keeps the two uses from vouching for each other.
    return jwt.Key.from_secret(hmac.digest(secret, b"cubelake tokens", "sha256"), ALGORITHM)
