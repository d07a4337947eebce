"""What a gateway tells about signing in, and about tokens."""

import msgspec


class SignIn(msgspec.Struct):
    """What a client needs to get a token from the centre's OIDC provider."""

    issuer: str
    client_id: str
    scope: str
    authorization_endpoint: str
    token_endpoint: str
    device_authorization_endpoint: str | None = None


class ListedToken(msgspec.Struct):
    """`signed_in` marks one from the provider. The token itself is never kept."""

    subject: str
    id: str
    role: str
    site: str | None
    projects: list[str]
    expires: float
    signed_in: bool
    revoked: bool


class TokenList(msgspec.Struct):
    """What `unreached` sites or gateways know of is missing."""

    tokens: list[ListedToken]
    unreached: list[str]
