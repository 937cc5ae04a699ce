"""The auditor's key can drop every release of an ended generation from a bundle, and `verify` still says
`proven`.

Trigger: two releases are delivered and merged, and a recovery later starts a successor log. The exporter
deletes the lines of generation 0, which the gate and the shard still hold, and seals the bundle again.
With `control`, it seals the same lines again.
Cause: audit/bundle_verifier.py, `_BundleVerifier.verify_bundle`, accepts a generation that is absent or
cut at any earlier checkpoint. audit/checks/periods.py, `assess_recoveries`, reports the difference to
`last_witnessed` as lost entries, and audit/checks/usage.py, `assess_usage`, as `usage-lost`. No signed
record says how many entries the recovery kept.
"""

import base64
import hashlib
import json

from audits_support import (
    IS_CONTROL,
    list_checks,
    release_window,
    require_condition,
    require_exit_code,
    restore_gate,
    run_audit,
    run_scenario,
)
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from support import GATES, SHARDS, run_cli, start_cluster


def encode_json(value):
    return json.dumps(value, separators=(",", ":"), ensure_ascii=False)


def seal_lines(lines, seal_line, key_file):
    """Return a bundle of `lines`, with the seal of docs/audit-formats.md."""
    _, _, key_name, key_id, key_text = key_file.read_text().strip().split("+", 4)
    kind, body = json.loads(seal_line)["note"].splitlines()[:2]
    types, data = [json.loads(line)["type"] for line in lines], b"".join(lines)
    counts = {
        "entry_count": types.count("leaf"),
        "receipt_count": types.count("receipt"),
        "sha256": hashlib.sha256(data).hexdigest(),
    }
    text = f"{kind}\n{encode_json(json.loads(body) | counts)}\n"
    signature = Ed25519PrivateKey.from_private_bytes(base64.b64decode(key_text)[-32:]).sign(text.encode())
    note = f"{text}\n\N{EM DASH} {key_name} {base64.b64encode(bytes.fromhex(key_id) + signature).decode()}\n"
    return data + encode_json({"type": "seal", "note": note}).encode() + b"\n"


def check_scenario():
    with start_cluster() as cluster:
        indexes = [release_window(cluster) for _ in range(2)]
        require_exit_code(cluster.run_as("operator", "model", "merge", "--label", "week-1"))
        cluster.kill_nodes(*SHARDS)
        require_exit_code(cluster.release_window(timeout_seconds=5), 75)
        cluster.kill_nodes(*GATES)
        cluster.start_nodes(*SHARDS)
        restore_gate(cluster)
        require_condition(
            require_exit_code(cluster.run_as("owner", "gate", "recover"))["successor"],
            "a successor has started",
        )
        bundle_file, config = cluster.root / "bundle.jsonl", cluster.get_config("auditor")
        report = require_exit_code(run_audit(cluster, "--export", bundle_file))
        require_condition(
            [row["index"] for row in report["releases"] if row["usage"] == "merged"] == indexes,
            "the audit lists both releases",
        )

        *lines, seal_line = bundle_file.read_bytes().splitlines(keepends=True)
        successor_start = [
            number
            for number, line in enumerate(lines)
            if json.loads(line).get("entry", {}) and b'"type":"genesis"' in line
        ][-1]
        lines = lines if IS_CONTROL else [lines[0], *lines[successor_start:]]
        bundle_file.write_bytes(seal_lines(lines, seal_line, config.parent / "auditor/auditor.key"))
        offline = run_cli("verify", bundle_file, "--trust", config.with_name("trust.toml"))
        require_condition(
            offline["exit_code"] == 0 or not IS_CONTROL,
            f"the script's seal is valid: {offline.get('violations')}",
        )
        listed_indexes = [row["index"] for row in offline["releases"] if row["generation"] == 0]
        print(
            *(
                finding["detail"]
                for finding in offline["warnings"]
                if not finding["check"].startswith("journal")
            ),
            sep="\n",
        )
        actual = f"{offline['verdict']} up to {offline['witnessed_at']} with {list_checks(offline)}, and releases {listed_indexes}"
        return (
            offline["exit_code"] != 0 or set(indexes) <= set(listed_indexes),
            f"releases {indexes}, or a verdict other than proven",
            actual,
        )


run_scenario(check_scenario)
