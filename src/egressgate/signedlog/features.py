"""Enables a feature once every replica supports it, so that none meets a record that it cannot decode.

The result is a replicated setting. A feature therefore stays usable while a replica is down, and no replica
may be downgraded afterwards.
"""

import asyncio
import contextlib
from collections.abc import Collection
from typing import Any

import msgspec

from egressgate.errors import UnavailableError, UpgradeNeededError
from egressgate.signedlog.records import StoreSetting, decode_record
from egressgate.signedlog.replica import LogReplica
from egressgate.transport.timing import MAX_BACKOFF_SECONDS, PEER_TIMEOUT_SECONDS

_FEATURES_SETTING = "features/1"
_NAMES_DECODER = msgspec.msgpack.Decoder(frozenset[str])


class _FeaturesRequest(msgspec.Struct, frozen=True, array_like=True, tag="features/1"):
    pass


class FeatureNegotiator:
    def __init__(self, replica: LogReplica[Any], supported_names: Collection[str]) -> None:
        self._replica = replica
        self._supported_names = frozenset(supported_names)
        replica.calls.add_handler(_FeaturesRequest, self._handle_probe)

    def is_enabled(self, name: str) -> bool:
        value = self._replica.store.settings.get(_FEATURES_SETTING)
        return value is not None and name in _NAMES_DECODER.decode(value)

    def is_recorded(self, name: str) -> bool:
        """Like `is_enabled`, with the records that a reboot has left unapplied."""
        node = self._replica.node
        return self.is_enabled(name) or any(
            isinstance(record, StoreSetting)
            and record.name == _FEATURES_SETTING
            and name in _NAMES_DECODER.decode(record.value or b"")
            for record in map(decode_record, node.iterate_records(node.applied_index + 1))
        )

    def are_all_enabled(self) -> bool:
        """Return whether every member has reported all the features of this release."""
        return all(map(self.is_enabled, self._supported_names))

    async def require_feature(self, name: str) -> None:
        """On the leader, return once `name` is enabled.

        Raise `UpgradeNeededError` if a member reports that it lacks `name`, and `UnavailableError` if
        a member has not answered.
        """
        if self.is_enabled(name):
            return
        reports = await self._negotiate_features()
        if self.is_enabled(name):
            return
        if old_ids := [str(key) for key, names in reports.items() if names is not None and name not in names]:
            raise UpgradeNeededError(
                f"the feature {name} needs every replica to be upgraded, and member {', '.join(old_ids)} "
                "is not"
            )
        silent_ids = [str(key) for key, names in reports.items() if names is None]
        raise UnavailableError(
            f"the feature {name} needs one report from every replica, and member {', '.join(silent_ids)} "
            "has not answered; start that replica, with an empty data directory if its disk is lost"
        )

    async def enable_features(self) -> None:
        """A leader task, which ends when every supported feature is enabled."""
        while not self.are_all_enabled():
            with contextlib.suppress(UnavailableError):
                await self._negotiate_features()
            await asyncio.sleep(MAX_BACKOFF_SECONDS)

    async def _negotiate_features(self) -> dict[int, frozenset[str] | None]:
        """Enable the features that all members report. Return each follower's report, or None if silent."""
        node = self._replica.node
        member_ids = [member_id for member_id in range(node.member_count) if member_id != node.member_id]
        reports = await asyncio.gather(*map(self._probe_member, member_ids))
        common_names = self._supported_names.intersection(*(names or () for names in reports))
        if not all(map(self.is_enabled, common_names)):
            previous = self._replica.store.settings.get(_FEATURES_SETTING)
            names = common_names.union(_NAMES_DECODER.decode(previous) if previous else ())
            value = msgspec.msgpack.encode(sorted(names))
            await self._replica.commit_record(StoreSetting(_FEATURES_SETTING, previous, value))
        return dict(zip(member_ids, reports, strict=True))

    async def _probe_member(self, member_id: int) -> frozenset[str] | None:
        request = msgspec.msgpack.encode(_FeaturesRequest())
        try:
            reply = await self._replica.node.call_member(member_id, request, PEER_TIMEOUT_SECONDS)
        except UnavailableError:
            return None
        return _NAMES_DECODER.decode(reply)

    async def _handle_probe(self, _sender_id: int, _request: _FeaturesRequest) -> bytes:
        return msgspec.msgpack.encode(sorted(self._supported_names))
