"""The two kinds of log that a shard mirrors. They differ only in how leaves and signers are validated.

| | A site's log | The model log |
| --- | --- | --- |
| Leaves | Obey the site ledger | Match their payload digests; a version is otherwise opaque |
| Checkpoint | Witnessed, under the roster in force at its size | A replica majority of the newest roster |
| Readers | Its replicas and auditors | Its replicas |

The model log is mirrored before it is witnessed, so that no witness holds a version that the mirror lacks.
"""

from egressgate.errors import VerificationError
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.log_state import Entry, Leaf, LogState
from egressgate.ledger.payload_file import PayloadFile
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.lineage.manifest import VersionEntry
from egressgate.lineage.version_payload import list_version_files
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.note import parse_note


class ModelLogCopy(LogState, kw_only=True):
    """It reads only a version's list of files, so a new merge algorithm needs no upgrade of the shard."""

    entry_types = LogState.entry_types | VersionEntry

    @classmethod
    def list_files(cls, leaf: Leaf) -> list[PayloadFile]:
        return list_version_files(leaf.payload)

    def _apply_entry(self, entry: Entry, payload: bytes) -> None:
        """`apply_run` has checked the payload's digest, and the model log has checked the rest."""


MirroredLedger = SiteLedger | ModelLogCopy


def authorize_reader(chain: RosterChain, signer: VerifierKey) -> None:
    """A version describes every site, so no auditor key may read the model log's copy."""
    if chain.enrolment.is_model_log:
        chain.authorize_replica(signer)
    else:
        chain.authorize_reader(signer)


def verify_delivered_checkpoint(chain: RosterChain, ledger: MirroredLedger, note_bytes: bytes) -> None:
    """Check that `note_bytes` is the checkpoint of `ledger`. `chain` is the longest one known for its log."""
    if isinstance(ledger, SiteLedger):
        ledger.verify_checkpoint(note_bytes)
    elif chain.roster.verify_replica_signatures(parse_note(note_bytes)) != ledger.build_checkpoint():
        raise VerificationError("checkpoint-root", f"the checkpoint is not that of {ledger.size} entries")
