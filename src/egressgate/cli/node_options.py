"""The options that `site init` and `vendor init` share."""

from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import typer

from egressgate.owner.files import read_text_file
from egressgate.owner.token_key import TOKEN_KEY_SUFFIX, TokenKey, load_token_key
from egressgate.provision.layout import Address, NodeSettings
from egressgate.transport.certificates import load_certificates

DEFAULT_SETTINGS = NodeSettings()

DirectoryOption = Annotated[Path, typer.Option("--dir", metavar="DIR", help="The organisation's directory.")]
ListenHostOption = Annotated[
    str | None, typer.Option("--listen-host", help="Bind to this host instead of each node's own.")
]
MetricsHostOption = Annotated[
    str, typer.Option("--metrics-host", help="Serve metrics, without authentication, on this host.")
]
RuntimeRootOption = Annotated[
    str, typer.Option("--runtime-root", metavar="DIR", help="Must be on tmpfs on every node's machine.")
]
ProxyOption = Annotated[str | None, typer.Option("--proxy", metavar="URL", help="For outbound HTTPS.")]
OutboundCaOption = Annotated[
    Path | None,
    typer.Option("--outbound-ca", metavar="FILE", help="More PEM authorities to trust, such as the proxy's."),
]


def parse_addresses(texts: Sequence[str]) -> tuple[Address, ...]:
    """Parse HOST:PORT values, each of which may be a comma-separated list."""
    return tuple(Address.parse_text(part.strip()) for text in texts for part in text.split(","))


def parse_owner_key(text: str | None) -> str | TokenKey | None:
    """Load a `*.pkcs11` file. Other text is a verifier key, which ends in base64 and so has no suffix."""
    return load_token_key(Path(text)) if text and text.endswith(TOKEN_KEY_SUFFIX) else text


def build_settings(
    listen_host: str | None, metrics_host: str, runtime_root: str, proxy_url: str | None, ca_file: Path | None
) -> NodeSettings:
    if ca_file is not None:
        load_certificates(ca_file)
    return NodeSettings(
        listen_host=listen_host,
        metrics_host=metrics_host,
        runtime_root=runtime_root,
        proxy_url=proxy_url,
        outbound_ca=read_text_file(ca_file) if ca_file else "",
    )


def describe_renewal(certificate_files: Sequence[Path]) -> str:
    instruction = "Copy each file to its machine, then send SIGHUP to each running node."
    return "\n".join([*map(str, certificate_files), instruction])
