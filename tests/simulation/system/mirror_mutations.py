"""Defects in the use of the mirror. The first needs the restore simulator."""

import asyncio

from egressgate.modellog.mirror import ModelMirror
from egressgate.signedlog import mirror_check
from tests.simulation.mutation_registry import MutationRegistry

MUTATIONS = MutationRegistry()
MUTATIONS.add_mutation("any-mirror-is-a-prefix", (mirror_check, "_is_prefix", lambda *_: True))
MUTATIONS.add_mutation(
    "witnessing-before-mirroring", (ModelMirror, "prepare_witnessing", lambda *_: asyncio.sleep(0))
)
