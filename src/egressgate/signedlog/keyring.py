"""The private keys of one replica, found by the public keys that a roster names."""

import collections
import logging
from collections.abc import Callable, Sequence

from egressgate.errors import InputError
from egressgate.tlog.keys import KeyType, SigningKey, VerifierKey, parse_verifier_key

logger = logging.getLogger(__name__)


class Keyring:
    def __init__(self, load_keys: Callable[[], Sequence[SigningKey]]) -> None:
        # By the digest of a request's roster, and the shard's name: each shard can hold another branch.
        self.refused_keys: dict[tuple[str, str], set[VerifierKey]] = collections.defaultdict(set)
        self._load_keys = load_keys
        self._logged_error: str | None = None
        self._keys: dict[VerifierKey, SigningKey] = {key.verifier: key for key in load_keys()}
        if not any(verifier.key_type == KeyType.COSIGNATURE for verifier in self._keys):
            raise InputError("key_directory holds no cosignature key")

    def find_key(self, vkey: str) -> SigningKey | None:
        """Return the private half of `vkey`. A successor log's key is its predecessor's, renamed."""
        verifier = parse_verifier_key(vkey)
        if verifier not in self._keys:
            for key in self._reload_keys():
                if (key.verifier.key_type, key.verifier.public_key) == (
                    verifier.key_type,
                    verifier.public_key,
                ):
                    self._keys[verifier] = key.rename_key(verifier.name)
        return self._keys.get(verifier)

    def _reload_keys(self) -> Sequence[SigningKey]:
        """Return no keys while a file is unreadable, as it is during a copy. Those in use stay loaded."""
        try:
            return self._load_keys()
        except InputError as error:
            if str(error) != self._logged_error:
                logger.warning("no new key is loaded from key_directory: %s", error)
            self._logged_error = str(error)
            return ()

    def load_new_keys(self) -> None:
        """Add keys that no known roster names. Another branch may list them."""
        self._keys.update((key.verifier, key) for key in self._reload_keys())

    def list_cosignature_keys(self) -> list[SigningKey]:
        return [key for verifier, key in self._keys.items() if verifier.key_type == KeyType.COSIGNATURE]

    def select_request_key(self, vkey: str, roster_sha256: str, audience: str) -> SigningKey:
        """Return the key `vkey`, or the newest cosignature key that the shard has not refused.

        A restored log can name a key that a later roster has retired.
        """
        cosigners = self.list_cosignature_keys()
        keys = [key for key in (self.find_key(vkey), *reversed(cosigners)) if key is not None]
        refused_keys = self.refused_keys[roster_sha256, audience]
        if all(key.verifier in refused_keys for key in keys):
            refused_keys.clear()
        return next(key for key in keys if key.verifier not in refused_keys)
