"""Checks a token of the centre's OIDC provider, and maps its claims to a role and projects."""

import hashlib
from collections.abc import Callable, Collection, Sequence
from typing import Any

import jwt
from msgspec.structs import replace

from cubelake.config import Grant, SignInConfig
from cubelake.errors import Forbidden, Unauthorized
from cubelake.security.tokens import ROLES, SIGN_IN, Identity, Role, is_subject

# Public keys only: with a shared one, anyone who can check a token could also make one.
ALGORITHMS = [kind + bits for kind in ("RS", "PS", "ES") for bits in ("256", "384", "512")]
ALGORITHMS += ["EdDSA"]
ACCESS_TYPES = ("at+jwt", "application/at+jwt")
SCOPE_CLAIMS = ("scope", "scp")
CLOCK_LEEWAY = 60.0  # for `nbf`
Claims = dict[str, Any]
# By subject and a grant's mark, when the provider last said that the subject is outside that group.
Outside = dict[tuple[str, str], float]
NO_GRANT = "none"  # as a mark, for an identity that has lost all its grants


class UnknownKey(Unauthorized):
    """The token names the provider, but none of the provider's known keys signed it."""


def verify(
    config: SignInConfig,
    keys: Sequence[jwt.PyJWK],
    site: str,
    token: str,
    outside: Outside | None = None,
) -> Identity:
    """The bearer's identity at a gateway of `site`. The caller judges whether it has expired.

    It adds to `outside` the grants that the token rules out, even if none is left.
    """
    claims = _signed_claims(config, keys, token)
    subject = _claim(claims, config.subject_claim)
    if not isinstance(subject, str) or not is_subject(subject):
        raise Unauthorized(f"the token has no name in its claim {config.subject_claim!r}")
    for grant in config.grants:
        if outside is not None and _rules_out(claims, grant):
            key = subject, _mark(config, grant)
            outside[key] = max(outside.get(key, 0.0), claims["iat"])
    grants = [grant for grant in config.grants if _earns(claims, grant)]
    if not grants:
        raise Forbidden(
            f"{subject!r} has signed in, but has no role in this lake: ask its operator for a grant"
        )
    best = max(grants, key=lambda grant: _worth(grant, site))
    roles = sorted({(name, _role_at(grant, site)) for grant in grants for name in grant.projects})
    projects = tuple(dict.fromkeys(name for name, _ in roles))
    # The signature is left out, since one token can have several valid ones.
    token_id = hashlib.sha256(token.rpartition(".")[0].encode()).hexdigest()[:16]
    expires, issued = claims["exp"], claims["iat"]
    return Identity(
        subject,
        best.role,
        best.site,
        token_id,
        expires,
        issued,
        projects,
        signed_in=True,
        project_roles=(*roles,),
        earned=(*sorted({_mark(config, grant) for grant in grants}),),
        earned_at=issued,
    )


def is_still_granted(config: SignInConfig | None, identity: Identity) -> bool:
    """Whether the sign-in that a token goes back to, if any, could still make that token.

    A token of an earlier release does not say which grants it came from, so any may serve.
    """
    if not identity.origin.id.startswith(SIGN_IN):
        return True
    if config is None:
        return False
    earned, site = identity.earned, identity.site or ""
    grants = [one for one in config.grants if not earned or _mark(config, one) in earned]
    if any(one.role == "admin" and one.site is None for one in grants):
        return True

    def is_given(project: str | None, role: Role) -> bool:
        fitting = (one for one in grants if project is None or project in one.projects)
        return any(ROLES.index(_role_at(one, site)) >= ROLES.index(role) for one in fitting)

    least: Role = "admin" if identity.issuers else "read"
    needed = [(None, identity.role), *((one, least) for one in (None, *identity.projects))]
    needed += [pair for pair in identity.project_roles if pair[0] in identity.projects]
    return identity.sees is not None and all(is_given(*pair) for pair in needed)


def with_grants_named(
    config: SignInConfig | None, identity: Identity, known: Callable[[str], Collection[str]]
) -> Identity:
    """A token of an earlier release names no grant. It counts as coming from those that are
    `known` to have been its subject's, or else from all, which then become known.
    """
    if identity.earned or not (config and identity.origin.id.startswith(SIGN_IN)):
        return identity
    marks = known(identity.origin.subject) or {_mark(config, grant) for grant in config.grants}
    return replace(identity, earned=(*sorted(marks),), earned_at=identity.issued)


def without_grants(identity: Identity, marks: Collection[str]) -> Identity:
    left = tuple(mark for mark in identity.earned if mark not in marks)
    return replace(identity, earned=left or (NO_GRANT,)) if marks else identity


def with_projects_left(config: SignInConfig | None, identity: Identity) -> Identity:
    """Returns a sign-in's identity without the projects that its grants no longer give."""
    if not identity.signed_in:
        return identity
    each = (replace(identity, projects=(name,)) for name in identity.projects)
    left = (one.projects[0] for one in each if is_still_granted(config, one))
    return replace(identity, projects=tuple(left))


def _mark(config: SignInConfig, grant: Grant) -> str:
    """Stands for whom the grant matches, whatever it gives them."""
    return hashlib.sha256(ascii((config.issuer, grant.claim, grant.value)).encode()).hexdigest()[
        :12
    ]


def _signed_claims(config: SignInConfig, keys: Sequence[jwt.PyJWK], token: str) -> Claims:
    audience = config.audience or config.client_id
    try:
        claims = _decode(token, keys, config.issuer, audience)
    except jwt.InvalidAudienceError:
        raise Unauthorized(
            f"the token's audience is not {audience!r}: "
            "the lake's `sign_in.audience` must be in the provider's claim `aud`"
        ) from None
    except jwt.MissingRequiredClaimError as error:
        raise Unauthorized(f"the token lacks the claim {error.claim!r}") from None
    except jwt.ImmatureSignatureError:
        raise Unauthorized("the token is not valid yet") from None
    except jwt.InvalidIssuerError:
        raise Unauthorized(f"the token is not from {config.issuer}") from None
    except (jwt.PyJWTError, UnicodeError):  # Its message may quote the token.
        raise Unauthorized("the token is malformed, or not signed with a public key") from None
    if not all(isinstance(claims[name], int | float) for name in ("exp", "iat")):
        raise Unauthorized("the token's times are not numbers")
    if _may_be_id_token(jwt.get_unverified_header(token), claims, config.client_id):
        raise Unauthorized("this may be an ID token: send an access token, which has a `scope`")
    return claims


def _may_be_id_token(header: Claims, claims: Claims, client_id: str) -> bool:
    """Every ID token is addressed to the client, and none need say what it is.

    So a token with that audience must show that it gives access: by its type (RFC 9068), or by
    a scope, since Keycloak and others call both kinds `JWT`.
    """
    audiences = [claims["aud"]] if isinstance(claims["aud"], str) else claims["aud"]
    if client_id not in audiences or str(header.get("typ")).lower() in ACCESS_TYPES:
        return False
    return "at_hash" in claims or claims.keys().isdisjoint(SCOPE_CLAIMS)


def _decode(token: str, keys: Sequence[jwt.PyJWK], issuer: str, audience: str) -> Claims:
    # What can be refused without a key comes first, so that it does not have the keys fetched.
    unchecked = jwt.decode_complete(token, options={"verify_signature": False})
    header = unchecked["header"]
    if unchecked["payload"].get("iss") != issuer:
        raise jwt.InvalidIssuerError
    if header.get("alg") not in ALGORITHMS:
        raise jwt.InvalidAlgorithmError
    for key in keys:
        if key.key_id and header.get("kid") not in (None, key.key_id):
            continue
        try:
            return jwt.decode(
                token,
                key,
                ALGORITHMS,
                options={"verify_exp": False, "verify_iat": False, "require": ["exp", "iat"]},
                audience=audience,
                leeway=CLOCK_LEEWAY,
            )
        except (jwt.InvalidSignatureError, jwt.InvalidAlgorithmError):
            continue
    raise UnknownKey("the token is not signed by any of the provider's keys")


def _claim(claims: Claims, name: str) -> object:
    """A name such as `realm_access.roles` reaches into nested claims."""
    if name in claims:
        return claims[name]
    outer, _, inner = name.partition(".")
    return _claim(claims[outer], inner) if isinstance(claims.get(outer), dict) else None


def _earns(claims: Claims, grant: Grant) -> bool:
    held = _claim(claims, grant.claim)
    if grant.claim in SCOPE_CLAIMS and isinstance(held, str):
        held = held.split()
    return grant.value in held if isinstance(held, list) else grant.value == held


def _rules_out(claims: Claims, grant: Grant) -> bool:
    """An absent claim does too: providers omit an empty one. But a client chooses its scopes."""
    return grant.claim not in SCOPE_CLAIMS and not _earns(claims, grant)


def _role_at(grant: Grant, site: str) -> Role:
    return grant.role if grant.site in (None, site) else "read"


def _worth(grant: Grant, site: str) -> tuple[bool, int, bool]:
    """What holds here comes first, so a writer of two sites can write through each's gateways."""
    return _role_at(grant, site) != "read", ROLES.index(grant.role), grant.site is None
