"""The options that `site init` and `vendor init` share."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import typer

from egressgate.cli.common import check_utf8
from egressgate.owner.files import read_text_file
from egressgate.owner.token_key import TOKEN_KEY_SUFFIX, TokenKey, load_token_key
from egressgate.provision.layout import Address, NodeSettings
from egressgate.transport.certificates import load_certificates

_DEFAULTS = NodeSettings()

DirectoryOption = Annotated[Path, typer.Option("--dir", metavar="DIR", help="The organisation's directory.")]


@dataclass(frozen=True)
class NodeOptions:
    listen_host: Annotated[
        str | None, typer.Option(callback=check_utf8, help="Bind to this host instead of each node's own.")
    ] = None
    metrics_host: Annotated[
        str, typer.Option(callback=check_utf8, help="Serve metrics, without authentication, on this host.")
    ] = _DEFAULTS.metrics_host
    runtime_root: Annotated[
        str,
        typer.Option(metavar="DIR", callback=check_utf8, help="Must be on tmpfs on every node's machine."),
    ] = _DEFAULTS.runtime_root
    proxy_url: Annotated[
        str | None, typer.Option("--proxy", metavar="URL", callback=check_utf8, help="For outbound HTTPS.")
    ] = None
    ca_file: Annotated[
        Path | None,
        typer.Option(
            "--outbound-ca", metavar="FILE", help="More PEM authorities to trust, such as the proxy's."
        ),
    ] = None

    def build_settings(self) -> NodeSettings:
        if self.ca_file is not None:
            load_certificates(self.ca_file)
        return NodeSettings(
            listen_host=self.listen_host,
            metrics_host=self.metrics_host,
            runtime_root=self.runtime_root,
            proxy_url=self.proxy_url,
            outbound_ca=read_text_file(self.ca_file) if self.ca_file else "",
        )


def parse_addresses(texts: Sequence[str]) -> tuple[Address, ...]:
    """Parse HOST:PORT values, each of which may be a comma-separated list."""
    return tuple(Address.parse_text(part.strip()) for text in texts for part in text.split(","))


def parse_owner_key(text: str | None) -> str | TokenKey | None:
    """Load a `*.pkcs11` file. Other text is a verifier key, which ends in base64 and so has no suffix."""
    return load_token_key(Path(text)) if text and text.endswith(TOKEN_KEY_SUFFIX) else text


def describe_renewal(certificate_files: Sequence[Path]) -> str:
    instruction = "Copy each file to its machine, then send SIGHUP to each running node."
    return "\n".join([*map(str, certificate_files), instruction])
