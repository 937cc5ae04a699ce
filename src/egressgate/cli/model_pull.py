"""`egressgate model pull`: download a model, only with a proof from the witnessed model log."""

import asyncio
from pathlib import Path
from typing import Annotated

import typer

from egressgate.audit.auditor import open_auditor
from egressgate.audit.config import AuditorConfig
from egressgate.audit.reports.formatting import format_size
from egressgate.cli.audit_options import write_output_file
from egressgate.cli.audit_timeout import AuditTimeoutOption, limit_duration
from egressgate.cli.common import ConfigOption, JsonOption, print_progress, print_result
from egressgate.lineage.manifest import Manifest, find_reverting_version
from egressgate.transport.config import load_config


def pull_model(
    config: ConfigOption,
    output_file: Annotated[
        Path, typer.Option("--output", metavar="FILE", help="The safetensors file to write.")
    ],
    version: Annotated[int | None, typer.Option(metavar="N", min=1, help="The newest by default.")] = None,
    timeout_seconds: AuditTimeoutOption = None,
    is_json: JsonOption = False,
) -> None:
    """Download a model version. Without a witnessed proof of its exact bytes, nothing is written."""

    async def read_model() -> tuple[Manifest, bytes, int | None]:
        async with (
            open_auditor(load_config(config, AuditorConfig)) as auditor,
            limit_duration(timeout_seconds) as request_timeout_seconds,
        ):
            manifest, model = await auditor.pull_model(version, request_timeout_seconds)
            return manifest, model, find_reverting_version(auditor.list_manifests(), manifest.version)

    manifest, model, reverted_by = asyncio.run(read_model())
    if reverted_by is not None:
        print_progress(
            f"warning: the vendor reverted version {manifest.version} in version {reverted_by}; "
            "a merge excludes updates that are computed on it"
        )
    write_output_file(output_file, model)
    result = {
        "ok": True,
        "version": manifest.version,
        "label": manifest.label,
        "model_sha256": manifest.model_sha256,
        "size_bytes": len(model),
        "output": output_file,
        "reverted_by": reverted_by,
    }
    text = f"Verified version {manifest.version} ({manifest.label})"
    text += f"; wrote {format_size(len(model))} to {output_file}"
    print_result(result, text, is_json)
