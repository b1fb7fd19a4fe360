"""A cluster's secrets: one folder, made once. Each machine gets the files of its rank and of those below."""

import datetime
import hashlib
import hmac
import ipaddress
import os
import secrets
import ssl
from collections.abc import Container, Iterable
from dataclasses import dataclass
from functools import cache, cached_property
from pathlib import Path

from beamloop.config.cluster import DEFAULT_DATA
from beamloop.errors import InputError
from beamloop.net.trust.ranks import Trust

HUTCH_NAME = "beamloop node"  # The common name in the hutch's certificate.
_STEMS = {
    Trust.HUTCH: "node",
    Trust.CENTRE: "centre",
    Trust.WORKER: "worker",
    Trust.GATEWAY: "gateway",
    Trust.LANE: "lane",
}
ARCHIVE_SECRET = "archive.secret"
EARLIER_SECRETS = "earlier.secret"
_VALID_DAYS = 3650


@dataclass(frozen=True)
class Credentials:
    folder: Path
    centre: Container[str] = frozenset()  # The addresses of nodes that need not know the hutch's secret.
    counters: Container[str] = frozenset()  # Those of gateways that move no knob, and need only a gateway's.
    motors: str | None = None

    @cached_property
    def rank(self) -> Trust:
        """The highest whose secret this user can read."""
        readable = (
            rank for rank, stem in _STEMS.items() if os.access(self.folder / f"{stem}.secret", os.R_OK)
        )
        return max(readable, default=Trust.HUTCH)

    def rank_towards(self, address: str) -> Trust:
        return min(self.rank, Trust.CENTRE if address in self.centre else Trust.HUTCH)

    @property
    def authority(self) -> Path:
        """The certificate that clients trust. It is the only file that is not secret, besides `certificate`."""
        return self.folder / "authority.pem"

    @property
    def certificate(self) -> Path:
        return self.folder / f"{_STEMS[self.rank]}.pem"

    def certified_hosts(self) -> list[str]:
        from cryptography import x509

        extensions = x509.load_pem_x509_certificate(self._read(self.certificate.name).encode()).extensions
        return [
            str(name.value) for name in extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        ]

    @property
    def key(self) -> Path:
        return self.folder / f"{_STEMS[self.rank]}.key"

    @cached_property
    def secrets(self) -> dict[Trust, bytes]:
        return _secrets_from(self.rank, self._read(f"{_STEMS[self.rank]}.secret").encode())

    @cached_property
    def archive_secret(self) -> bytes:
        """What archive nodes prove to edge nodes before those delete pixels. Empty for whoever was not given it."""
        is_given = os.access(self.folder / ARCHIVE_SECRET, os.R_OK)
        return self._read(ARCHIVE_SECRET).encode() if is_given else b""

    @cached_property
    def earlier_secrets(self) -> list[bytes]:
        """Those that the hutch has replaced. They admit nobody, and only check what was stored under them."""
        is_given = os.access(self.folder / EARLIER_SECRETS, os.R_OK)
        return self._read(EARLIER_SECRETS).encode().split() if is_given else []

    def check_archive_secret(self) -> None:
        """For a node that uses it. Raises `InputError` if the file is there, and cannot be read."""
        if os.path.lexists(self.folder / ARCHIVE_SECRET):
            self._read(ARCHIVE_SECRET)

    @cached_property
    def view_token(self) -> str:
        return self._read("view.token")

    @cached_property
    def steer_token(self) -> str:
        return self._read("steer.token")

    @cached_property
    def dialling_tls(self) -> ssl.SSLContext:
        return self._mutual_tls(ssl.PROTOCOL_TLS_CLIENT)

    @cached_property
    def listening_tls(self) -> ssl.SSLContext:
        return self._mutual_tls(ssl.PROTOCOL_TLS_SERVER)

    @cached_property
    def fingerprint(self) -> bytes:
        """Of the certificate that this machine shows. Empty if it was given none, or no key for it."""
        try:
            _ = self.one_sided_tls
            text = self.certificate.read_text()
            first = text[text.index(ssl.PEM_HEADER) : text.index(ssl.PEM_FOOTER)] + ssl.PEM_FOOTER
            return fingerprint_of(ssl.PEM_cert_to_DER_cert(first))
        except (OSError, ValueError):
            return b""

    @cached_property
    def one_sided_tls(self) -> ssl.SSLContext:
        """For a listener whose dialler is known by its MACs, and may have no certificate. Raises `OSError`."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.minimum_version, context.num_tickets = ssl.TLSVersion.TLSv1_3, 0
        context.load_cert_chain(self.certificate, self.key)
        return context

    def _mutual_tls(self, side: int) -> ssl.SSLContext:
        context = ssl.SSLContext(side)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        # The authority signs for this cluster only, so any name that it vouches for is one of ours.
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        try:
            context.load_verify_locations(self.authority)
            context.load_cert_chain(self.certificate, self.key)
        except OSError as error:
            raise InputError(f"Cannot load the certificates in {self.folder}: {error}. {_REMEDY}") from None
        return context

    def _read(self, name: str) -> str:
        path = self.folder / name
        try:
            secret = path.read_text().strip()
        except OSError as error:
            raise InputError(f"Cannot read {path}: {error.strerror}. {_REMEDY}") from None
        if not secret:
            raise InputError(f"{path} is empty. {_REMEDY}")
        return secret


_REMEDY = "Copy the credentials folder from the machine where `beamloop init` made it."


def fingerprint_of(certificate: bytes) -> bytes:
    return hashlib.sha256(certificate).digest()


@cache
def pinning_tls() -> ssl.SSLContext:
    """For a dialler that has been told its listener's fingerprint, and must compare that before it sends anything."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version, context.check_hostname = ssl.TLSVersion.TLSv1_3, False
    context.verify_mode = ssl.CERT_NONE
    return context


def secret_file(rank: Trust) -> str:
    return f"{_STEMS[rank]}.secret"


def files_for(rank: Trust) -> list[str]:
    """The credentials that a machine of the centre, a worker or a sender gets. The hutch's machines get them all."""
    names = [f"{stem}.secret" for lesser, stem in _STEMS.items() if rank.includes(lesser)]
    if rank == Trust.CENTRE:
        names += ["centre.pem", "centre.key", ARCHIVE_SECRET]
    return ["authority.pem", *names]


def _secrets_from(rank: Trust, secret: bytes) -> dict[Trust, bytes]:
    def derived(purpose: bytes) -> bytes:
        return hmac.new(secret, b"beamloop: " + purpose, "sha256").hexdigest().encode()

    lesser = _secrets_from(Trust(rank - 1), derived(b"one rank down")) if rank > Trust.WORKER else {}
    apart = {Trust.LANE: derived(b"lane"), Trust.GATEWAY: derived(b"gateway")} if rank == Trust.HUTCH else {}
    return {rank: secret} | lesser | apart


def token_files(hutch_secret: bytes, experiment_path: str, generation: int = 0) -> dict[str, bytes]:
    """The content of an experiment's token files, by their names."""
    files = {}
    for name in "view.token", "steer.token":
        purpose = f"beamloop: {name} of {experiment_path}"
        if generation:
            purpose = f"generation {generation} of {purpose}"
        files[name] = hmac.new(hutch_secret, purpose.encode(), "sha256").hexdigest().encode() + b"\n"
    return files


def make_credentials(folder: Path, hosts: Iterable[str] = ()) -> Credentials:
    """Write new secrets, and a certificate for `hosts` and loopback. The authority's key is not kept.

    The tokens are those of a cluster file that leaves `data` and `experiment` at their defaults.
    """
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    hutch_secret = secrets.token_urlsafe(32).encode()
    files = token_files(hutch_secret, DEFAULT_DATA)
    files[ARCHIVE_SECRET] = secrets.token_urlsafe(32).encode() + b"\n"
    for rank, secret in _secrets_from(Trust.HUTCH, hutch_secret).items():
        files[f"{_STEMS[rank]}.secret"] = secret + b"\n"
    for name, content in (files | _certificates({*hosts, "localhost", "127.0.0.1"})).items():
        with os.fdopen(os.open(folder / name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
            file.write(content)
    return Credentials(folder)


def _certificates(hosts: set[str]) -> dict[str, bytes]:
    from cryptography import x509
    from cryptography.hazmat.primitives import hashes, serialization
    from cryptography.hazmat.primitives.asymmetric import ec

    def alternative_name(host: str) -> x509.GeneralName:
        try:
            return x509.IPAddress(ipaddress.ip_address(host))
        except ValueError:
            return x509.DNSName(host)

    def signed(
        name: str, key: ec.EllipticCurvePrivateKey, *extensions: tuple[x509.ExtensionType, bool]
    ) -> bytes:
        builder = x509.CertificateBuilder(
            issuer_name=x509.Name.from_rfc4514_string("CN=beamloop authority"),
            subject_name=x509.Name.from_rfc4514_string(f"CN=beamloop {name}"),
            public_key=key.public_key(),
            serial_number=x509.random_serial_number(),
            not_valid_before=today - datetime.timedelta(days=2),
            not_valid_after=today + datetime.timedelta(days=_VALID_DAYS),
        )
        for extension, critical in (
            *extensions,
            (x509.SubjectKeyIdentifier.from_public_key(key.public_key()), False),
            (x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key()), False),
        ):
            builder = builder.add_extension(extension, critical)
        return builder.sign(authority_key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)

    today = datetime.datetime.now(datetime.UTC)
    authority_key = ec.generate_private_key(ec.SECP256R1())
    signs_certificates = x509.KeyUsage(False, False, False, False, False, True, True, False, False)
    both_ends = [x509.oid.ExtendedKeyUsageOID.SERVER_AUTH, x509.oid.ExtendedKeyUsageOID.CLIENT_AUTH]
    files = {
        "authority.pem": signed(
            "authority", authority_key, (x509.BasicConstraints(True, 0), True), (signs_certificates, True)
        )
    }
    # The centre's names no machine, so it cannot pose as the API. etcd asks for the hutch's common name.
    for stem, names in ("node", sorted(hosts)), ("centre", ["centre.invalid"]):
        key = ec.generate_private_key(ec.SECP256R1())
        files[f"{stem}.pem"] = signed(
            stem,
            key,
            (x509.SubjectAlternativeName(map(alternative_name, names)), False),
            (x509.ExtendedKeyUsage(both_ends), False),
        )
        files[f"{stem}.key"] = key.private_bytes(
            serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        )
    return files
