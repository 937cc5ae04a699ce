"""Defects in the use of the mirror. The first needs the restore simulator."""

from egressgate.modellog.mirror import ModelLog
from egressgate.signedlog import mirror_check
from egressgate.signedlog.replica import Replica
from tests.simulation.mutation_registry import MutationRegistry

MUTATIONS = MutationRegistry()
MUTATIONS.add_mutation("any-mirror-is-a-prefix", (mirror_check, "_is_prefix", lambda *_: True))
MUTATIONS.add_mutation(
    "witnessing-before-mirroring", (ModelLog, "prepare_witnessing", Replica.prepare_witnessing)
)
