"""Verifies the payload files that a bundle includes, with one chunk in memory at a time."""

import hashlib
import itertools
from collections.abc import Iterable

from egressgate.audit.bundles.records import ChunkRecord
from egressgate.audit.checks.log_copy import SiteHistory
from egressgate.audit.checks.payload_losses import find_payload_file
from egressgate.errors import InputError, VerificationError


def verify_files(site: SiteHistory, records: Iterable[ChunkRecord]) -> set[tuple[int, int]]:
    """Return the generation and index of each included file."""
    positions: list[tuple[int, int]] = []
    for position, chunks in itertools.groupby(records, lambda record: (record.generation, record.index)):
        name = f"entry {position[1]} of generation {position[0]}"
        # 1. The files are in log order, and a verified release names each.
        if positions and position <= positions[-1]:
            raise VerificationError("bundle-order", f"the file of {name} is repeated or out of order")
        if (file := find_payload_file(site, *position)) is None:
            raise VerificationError("payload-digest", f"the bundle has chunks of {name}, which names no file")
        # 2. Each chunk has the size and the digest that the entry states for it.
        digest = hashlib.sha256()
        for chunk_index, chunk in enumerate(chunks):
            try:
                file.verify_chunks(chunk_index, chunk.data)
            except (InputError, VerificationError) as error:
                detail = f"chunk {chunk_index} of {name} does not match that entry"
                raise VerificationError("payload-digest", detail) from error
            digest.update(chunk.data)
        # 3. Together they are the whole payload.
        if digest.hexdigest() != file.sha256:
            raise VerificationError("payload-digest", f"the chunks of {name} are not its whole payload")
        positions.append(position)
    return set(positions)
