"""One digest of the files that a pass has read, for replay records. It depends on no path or store."""

import hashlib
import threading
from collections import defaultdict
from collections.abc import Collection, Sequence

import msgspec

from egressgate.privacy.plan import normalize_label
from egressgate.releaser.sources.checksums import Checksum, compute_sha256_digests
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.stores.store import Store


def compute_listing_digest(
    files: Sequence[OutcomeFile],
    checksums: Sequence[Checksum],
    column_names: Collection[str],
    cancellation: threading.Event | None,
    *,
    hashes_files: bool = True,
) -> str | None:
    """The pass must verify `checksums`. Other files are read again; without `hashes_files`, return None.

    Of a file's Hive partitions, only those in `column_names` count.
    """
    digests = {each.entry.path: each.digest.lower() for each in checksums if each.algorithm == "sha256"}
    unhashed_files = defaultdict[Store, list[OutcomeFile]](list)
    for file in files:
        if file.path in digests:
            continue
        if not hashes_files:
            return None
        if file.is_in_memory:
            with file.open_raw() as source:
                digests[file.path] = hashlib.sha256(source.read_buffer()).hexdigest()
        else:
            unhashed_files[file.store].append(file)
    for store, store_files in unhashed_files.items():
        store_digests = compute_sha256_digests(store, [file.entry for file in store_files], cancellation)
        digests.update(zip((file.path for file in store_files), store_digests, strict=True))

    listing_digest = hashlib.sha256()
    for file in files:
        values = {normalize_label(name): value for name, value in file.partition_values.items()}
        partitions = {name: values[name] for name in sorted(values) if name in column_names}
        listing_digest.update(msgspec.json.encode([digests[file.path], file.format, file.codec, partitions]))
        listing_digest.update(b"\n")
    return listing_digest.hexdigest()
