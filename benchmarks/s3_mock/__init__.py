"""Builds and runs the S3 mock of main.go, which documents its options. Building needs Go 1.24."""

import datetime
import ipaddress
import json
import ssl
import subprocess
import urllib.request
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

LATENCY_SECONDS, BYTES_PER_SECOND, PAGE_KEY_COUNT = 0.025, 80e6, 1000  # The mock's defaults.


@dataclass(frozen=True)
class S3Mock:
    url: str
    authority_file: Path | None = None  # Of the certificate, if `url` is HTTPS.

    def build_environment(self) -> dict[str, str]:
        """Return the variables that direct a client to this mock, and away from any metadata service."""
        authority_names = ("SSL_CERT_FILE", "CURL_CA_BUNDLE") if self.authority_file else ()
        return {
            "AWS_ENDPOINT_URL": self.url,
            "AWS_METADATA_ENDPOINT": self.url,
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_ACCESS_KEY_ID": "dummy",
            "AWS_SECRET_ACCESS_KEY": "dummy",
            "AWS_REGION": "us-east-1",
            "AWS_ALLOW_HTTP": "true",
        } | dict.fromkeys(authority_names, str(self.authority_file))

    def take_statistics(self) -> dict[str, int]:
        """Return the counters since the previous call."""
        context = ssl.create_default_context(cafile=self.authority_file)
        with urllib.request.urlopen(f"{self.url}/_statistics", context=context) as response:
            return json.load(response)


def build_s3_mock(output_directory: Path) -> Path:
    program = output_directory.absolute() / "s3mock"
    subprocess.run(["go", "build", "-buildvcs=false", "-o", program], cwd=Path(__file__).parent, check=True)
    return program


@contextmanager
def run_s3_mock(
    program: Path, root: Path, options: Sequence[str] = (), uses_tls: bool = False
) -> Iterator[S3Mock]:
    """Serve the buckets in `root`. The certificate of `uses_tls` is only for 127.0.0.1."""
    authority_file, certificate_file = program.with_name("authority.pem"), program.with_name("server.pem")
    if uses_tls:
        if not certificate_file.exists():
            _write_certificates(authority_file, certificate_file)
        options = [*options, f"-certificate={certificate_file}"]
    with subprocess.Popen([program, "-root", root, *options], stdout=subprocess.PIPE, text=True) as process:
        try:
            if not (address := process.stdout.readline().strip()):
                raise SystemExit("the S3 mock did not start")
            yield S3Mock(f"https://{address}", authority_file) if uses_tls else S3Mock(f"http://{address}")
        finally:
            process.kill()


def _write_certificates(authority_file: Path, certificate_file: Path) -> None:
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.datetime.now(datetime.UTC)

    def issue_certificate(name: str, extension: x509.ExtensionType) -> bytes:
        issuer, subject = (x509.Name.from_rfc4514_string(f"CN={each}") for each in ("authority", name))
        validity = now - datetime.timedelta(days=1), now + datetime.timedelta(days=1)
        builder = x509.CertificateBuilder(
            issuer, subject, key.public_key(), x509.random_serial_number(), *validity
        )
        return builder.add_extension(extension, False).sign(key, hashes.SHA256()).public_bytes(Encoding.PEM)

    authority_file.write_bytes(issue_certificate("authority", x509.BasicConstraints(True, None)))
    names = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address("127.0.0.1"))])
    private_key = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    certificate_file.write_bytes(issue_certificate("server", names) + private_key)
