"""The derived state of erasure: which payloads each mirror must not hold, and which the log no longer has."""

import msgspec

from egressgate.shard.erasure_rule import ErasedPayloads, ErasureFacts, select_erased_payloads
from egressgate.shard.snapshot import Snapshot

_NO_FACTS, _NO_PAYLOADS = ErasureFacts(), ErasedPayloads()


class StoredErasures(msgspec.Struct):
    facts: dict[str, ErasureFacts] = {}  # By key.
    compacted: dict[str, ErasedPayloads] = {}  # By the generation's origin.


class ErasureIndex:
    """Lives for one load of the derived state."""

    def __init__(self, stored: StoredErasures) -> None:
        self.stored = stored
        self.selections: dict[str, dict[int, ErasedPayloads]] = {}  # By key and generation, if any is true.
        self.changed_keys: dict[str, None] = {}  # Those whose removal has not begun since their last change.

    def is_known(self, key: str) -> bool:
        """Return whether the site has an erasure, a retention period or stored facts."""
        return key in self.selections or key in self.stored.facts

    def get_facts(self, key: str) -> ErasureFacts:
        return self.stored.facts.get(key, _NO_FACTS)

    def get_selection(self, key: str, generation: int) -> ErasedPayloads:
        return self.selections[key].get(generation, _NO_PAYLOADS) if key in self.selections else _NO_PAYLOADS

    def update_selections(self, snapshot: Snapshot) -> bool:
        """Return whether they changed. A site without a mirror has the selection of generation 0."""
        key, mirrors = snapshot.key, snapshot.list_site_mirrors()
        if not self.is_known(key) and not any(mirror.ledger.erasure_policy for mirror in mirrors):
            return False
        ledgers, previous = snapshot.get_site_ledgers(), self.selections.pop(key, None)
        selections = {
            generation: select_erased_payloads(ledgers, self.get_facts(key), generation)
            for generation in range(max(ledgers, default=0) + 1)
        }
        if any(selections.values()):
            self.selections[key] = selections
        if has_changed := self.selections.get(key) != previous:
            self.changed_keys[key] = None
        return has_changed
