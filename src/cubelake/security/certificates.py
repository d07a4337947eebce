"""The federation's certificate authority, and a certificate for each process."""

import ipaddress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from cubelake.config import GatewayConfig, LakeConfig, MemberConfig, NodeConfig
from cubelake.errors import BadRequest
from cubelake.host.files import write_private
from cubelake.security.tls import TlsFiles, is_loopback

AUTHORITY = "ca"  # its name among those that were issued
AUTHORITY_KEY = Path("authority", "ca.key")  # no process needs it, so it is never shipped
AUTHORITY_LIFETIME = timedelta(days=3650)
PROCESS_LIFETIME = timedelta(days=825)
RENEW_WITHIN = timedelta(days=90)
CLOCK_SLACK = timedelta(days=1)
PEM = serialization.Encoding.PEM


class _Authority(NamedTuple):
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey


def issue_federation(config: LakeConfig, folder: Path) -> list[str]:
    """Fill `folder` with ca.pem, NAME.pem and NAME.key, and return the names newly issued.

    Whatever is there and still good is kept, so nodes and sites can be added to a running lake.
    """
    authority = _open_authority(folder)
    issued = []
    if authority.certificate.not_valid_after_utc < datetime.now(UTC) + PROCESS_LIFETIME:
        _certify_authority(folder / "ca.pem", authority.key)
        issued.append(AUTHORITY)
    for section in config.processes():
        files = TlsFiles.of(folder, section.name)
        if files.certificate == files.authority:
            raise BadRequest("a process cannot be named 'ca': that is the authority's file")
        claims = [_uses(section), _addresses(section.host), _key_identifier(authority)]
        if not _still_good(files, claims):
            _issue(files, section.name, claims, authority)
            issued.append(section.name)
    return issued


def _open_authority(folder: Path) -> _Authority:
    public, private = folder / "ca.pem", folder / AUTHORITY_KEY
    if not public.exists():
        private.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        _certify_authority(public, _new_key(private))
    if not private.exists():
        raise BadRequest(f"cannot issue certificates: the authority's key {private} is missing")
    loaded = serialization.load_pem_private_key(private.read_bytes(), password=None)
    if not isinstance(loaded, ec.EllipticCurvePrivateKey):
        raise BadRequest(f"{private} is not an elliptic-curve key")
    return _Authority(x509.load_pem_x509_certificate(public.read_bytes()), loaded)


def _certify_authority(public: Path, key: ec.EllipticCurvePrivateKey) -> None:
    """With the same key, the old certificate and the new trust the same processes."""
    name = _common_name("cubelake federation")
    certificate = (
        _draft(name, key, name, AUTHORITY_LIFETIME)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(_key_usage(signs_certificates=True), critical=True)
        .sign(key, hashes.SHA256())
    )
    public.write_bytes(certificate.public_bytes(PEM))


def _issue(
    files: TlsFiles, name: str, claims: list[x509.ExtensionType], authority: _Authority
) -> None:
    files.certificate.unlink(missing_ok=True)  # an interrupted renewal must not look complete
    key = _new_key(files.key)
    draft = (
        _draft(_common_name(name), key, authority.certificate.subject, PROCESS_LIFETIME)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(_key_usage(signs_certificates=False), critical=True)
    )
    for claim in claims:
        draft = draft.add_extension(claim, critical=False)
    files.certificate.write_bytes(draft.sign(authority.key, hashes.SHA256()).public_bytes(PEM))


def _still_good(files: TlsFiles, claims: list[x509.ExtensionType]) -> bool:
    if not (files.certificate.exists() and files.key.exists()):
        return False
    certificate = x509.load_pem_x509_certificate(files.certificate.read_bytes())
    extensions = [extension.value for extension in certificate.extensions]
    begins, ends = certificate.not_valid_before_utc, certificate.not_valid_after_utc
    lasts = begins <= datetime.now(UTC) < ends - RENEW_WITHIN
    return lasts and all(claim in extensions for claim in claims)


def _uses(section: GatewayConfig | NodeConfig | MemberConfig) -> x509.ExtendedKeyUsage:
    """A node's proves no caller, so that etcd and the gateways refuse it."""
    as_caller = [] if isinstance(section, NodeConfig) else [ExtendedKeyUsageOID.CLIENT_AUTH]
    return x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, *as_caller])


def _addresses(host: str) -> x509.SubjectAlternativeName:
    hosts = {host, "127.0.0.1", "localhost"} if is_loopback(host) else {host}
    return x509.SubjectAlternativeName([_general_name(each) for each in sorted(hosts)])


def _general_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _draft(
    subject: x509.Name, key: ec.EllipticCurvePrivateKey, issuer: x509.Name, lifetime: timedelta
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - CLOCK_SLACK)
        .not_valid_after(now + lifetime)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _new_key(path: Path) -> ec.EllipticCurvePrivateKey:
    key = ec.generate_private_key(ec.SECP256R1())
    plain = serialization.NoEncryption()
    write_private(path, key.private_bytes(PEM, serialization.PrivateFormat.PKCS8, plain))
    return key


def _key_identifier(authority: _Authority) -> x509.AuthorityKeyIdentifier:
    return x509.AuthorityKeyIdentifier.from_issuer_public_key(authority.key.public_key())


def _common_name(text: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, text[:64])])  # X.509 allows 64


def _key_usage(*, signs_certificates: bool) -> x509.KeyUsage:
    return x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=signs_certificates,
        crl_sign=signs_certificates,
        encipher_only=False,
        decipher_only=False,
    )
