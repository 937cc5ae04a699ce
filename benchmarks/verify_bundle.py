"""Times offline verification of an evidence bundle against the cost of its hashes and signatures.

    python -m benchmarks.verify_bundle --days 92
    python -m benchmarks.verify_bundle --days 1826

Each night has the reference plan's 40 releases and one receipt, and each week has one model version. Every
measurement runs in a new process, so no cache is warm. The floor is a bare loop over the operations that any
verifier needs: a leaf hash, an interior hash and a payload digest for each entry, the seal's digest of the
file, and one Ed25519 verification for each signature. Both are CPU time on one thread. The command's time is
wall time, and adds the start of Python and the output.
"""

import argparse
import asyncio
import hashlib
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import msgspec
from nacl.signing import SigningKey

from egressgate.audit.bundle_verifier import verify_file
from egressgate.audit.bundles.records import LeafRecord
from egressgate.ledger.chain import Trust
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.transport.config import load_config
from tests.support.audit_site import FakeSite
from tests.support.site_log import SiteLogBuilder

QUERY_COUNT = 40
SIGNATURE_PREFIX = "\N{EM DASH} ".encode()


def export_bundle(directory: Path, day_count: int, dimension: int) -> None:
    # Imported here, so that a measuring process has no NumPy, like the real verifier.
    from benchmarks.workload import build_plan_toml

    site = FakeSite(directory, SiteLogBuilder().enable_releases(plan_toml=build_plan_toml(dimension)))
    log, generator, receipts = site.log, random.Random(0), []
    for day in range(1, day_count + 1):
        log.time_seconds += SECONDS_PER_DAY
        if log.ledger.needs_period(log.time_seconds):
            log.open_period()
        for query, charge in log.ledger.get_schedule().charges.items():
            values = [generator.getrandbits(40) for _ in range(charge.payload_size_bytes // 8)]
            log.append_leaf(log.build_release(query, site.today, values))
        receipts.append(log.sign_receipt())
        if day % 7 == 0:
            site.merge_version(f"week-{day // 7}")
    site.publish_checkpoint()
    site.gate[0].receipts = receipts
    with site.open_auditor() as auditor:
        asyncio.run(auditor.run_audit())
        auditor.export_bundle(directory / "bundle.jsonl")


def measure_floor(bundle: bytes, leaves: list[tuple[bytes, bytes]], signature_count: int) -> float:
    key, message, sha256 = SigningKey.generate(), bytes(200), hashlib.sha256
    public_key, signature, pair = key.verify_key, key.sign(message).signature, bytes(65)
    start_time = time.process_time()
    sha256(bundle).digest()
    for entry, payload in leaves:
        sha256(entry).digest()
        sha256(pair).digest()
        sha256(payload).digest()
    for _ in range(signature_count):
        public_key.verify(message, signature)
    return time.process_time() - start_time


def measure_verifier(directory: Path, release_count: int) -> dict[str, float]:
    """Time one verification between two runs of the floor, so that other load affects both alike."""
    bundle, trust = (directory / "bundle.jsonl").read_bytes(), load_config(directory / "trust.toml", Trust)
    lines = (line for line in bundle.splitlines() if line.startswith(b'{"type":"leaf"'))
    records = map(msgspec.json.Decoder(LeafRecord).decode, lines)
    floor_input = (
        bundle,
        [(bytes(item.entry), item.payload) for item in records],
        bundle.count(SIGNATURE_PREFIX),
    )
    floor_seconds = measure_floor(*floor_input)
    start_time = time.process_time()
    report = verify_file(directory / "bundle.jsonl", trust)
    seconds = time.process_time() - start_time
    floor_seconds = (floor_seconds + measure_floor(*floor_input)) / 2
    if not report.ok or sum(row.delivery == "delivered" for row in report.releases) != release_count:
        raise SystemExit(f"the verifier gave a wrong answer: {report.violations}")
    return {"floor_seconds": floor_seconds, "verifier_seconds": seconds, "ratio": seconds / floor_seconds}


def measure_command(directory: Path) -> float:
    command = [sys.executable, "-m", "egressgate", "verify", "bundle.jsonl", "--trust", "trust.toml"]
    start_time = time.perf_counter()
    subprocess.run(command, cwd=directory, check=True, capture_output=True)
    return time.perf_counter() - start_time


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--days", type=int, default=92)
    parser.add_argument("--dimension", type=int, default=64)
    parser.add_argument("--repeats", type=int, default=7)
    parser.add_argument("--measure", type=Path, help="time the bundle in this directory once")
    arguments = parser.parse_args()
    release_count = QUERY_COUNT * arguments.days
    if arguments.measure is not None:
        print(json.dumps(measure_verifier(arguments.measure, release_count)))
        return
    with tempfile.TemporaryDirectory() as name:
        export_bundle(Path(name), arguments.days, arguments.dimension)
        print(f"{release_count} releases, {Path(name, 'bundle.jsonl').stat().st_size} bytes")
        command = [sys.executable, "-m", __spec__.name, "--days", str(arguments.days), "--measure", name]
        runs = [
            json.loads(subprocess.check_output(command)) | {"command_seconds": measure_command(Path(name))}
            for _ in range(arguments.repeats)
        ]
    for metric in runs[0]:
        values = [run[metric] for run in runs]
        print(
            f"{metric}: median {statistics.median(values):.3f}, range {min(values):.3f} to {max(values):.3f}"
        )


if __name__ == "__main__":
    run_benchmark()
