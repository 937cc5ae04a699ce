"""Enables replay at a site of a local cluster, and reads the records and seeds that must stay inside it."""

import asyncio
import base64
from pathlib import Path

from egressgate.audit import open_auditor
from egressgate.owner.replay_key import load_replay_key
from egressgate.privacy.replay_record import decrypt_record
from tests.support.cluster import SITE, RunningCluster


def enable_replay(cluster: RunningCluster, key_file: Path, site: str = SITE) -> Path:
    cluster.run_as("owner", "policy", "enable-replay", "--key-file", key_file, site=site)
    return key_file


def fetch_seeds(cluster: RunningCluster, key_file: Path) -> dict[bytes, bytes]:
    """Return the seed in each encrypted record of the first site's first generation."""

    async def fetch_records() -> dict[int, bytes]:
        async with open_auditor(cluster.get_config("auditor")) as auditor:
            indexes = [row.index for row in (await auditor.run_audit()).releases]
            return await auditor.replays.fetch_records(0, indexes, 60)

    key = load_replay_key(key_file)
    return {record: decrypt_record(record, key).seed for record in asyncio.run(fetch_records()).values()}


def list_encodings(secret: bytes) -> list[bytes]:
    """Return the first 24 bytes of `secret` as they are, in hexadecimal, and in base64 at each alignment."""
    prefix = secret[:24]
    return [prefix, prefix.hex().encode(), *(base64.b64encode(prefix[offset:])[:-4] for offset in range(3))]
