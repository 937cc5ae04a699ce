"""Proposes the vendor's present shards, witnesses and URLs to sites that are already enrolled."""

import functools
from collections.abc import Collection, Iterable, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.credential_checks import require_newest_credentials
from egressgate.aggregator.proposal_archive import ArchivedServiceProposal, compute_note_digests
from egressgate.aggregator.proposals import (
    fetch_service_proposals,
    fetch_site_chains,
    judge_services,
    publish_service_proposals,
)
from egressgate.aggregator.registry_repair import rebuild_registry
from egressgate.aggregator.removed_sites import select_removed_sites
from egressgate.aggregator.session import Session, run_operation
from egressgate.aggregator.used_shards import record_used_shards
from egressgate.api.rosters import ADD_FIRST_LINK, ChainRequest
from egressgate.errors import InputError, NotFoundError, RefusedError, VerificationError
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.roster import Mirror, Witness
from egressgate.ledger.service_proposal import (
    ServiceProposal,
    describe_roster_changes,
    get_key_name,
    list_retired_witnesses,
)
from egressgate.ledger.statement import select_signature
from egressgate.ledger.vendor_trust import list_vendor_keys
from egressgate.owner.files import hold_lock
from egressgate.provision.vendor import (
    list_enrolled_mirrors,
    list_model_log_urls,
    load_vendor_key,
    load_vendor_record,
)
from egressgate.tlog.note import Note, parse_note
from egressgate.transport.config import load_config
from egressgate.transport.group_client import ShardClient


class PublishedProposals(msgspec.Struct, frozen=True, kw_only=True):
    pending_sites: dict[str, str] = {}  # The digest of each proposal that would change its site's roster.
    skipped_sites: list[str] = []  # No shard showed their roster.
    refused_sites: dict[str, str] = {}  # Why no proposal fits each site's roster.


def propose_services(
    config_file: Path,
    sites: Collection[str],
    shard: str | None,
    witness_group: int | None,
    timeout_seconds: float,
) -> PublishedProposals:
    """Sign and publish a proposal for each of `sites`, or if it is empty, for every site.

    A removed site gets one only for a changed witness, which it needs to withdraw, erase and revoke.
    Without `shard` or `witness_group`, a site keeps the one of its previous proposal, or else of its roster.
    """
    if not sites and (shard is not None or witness_group is not None):
        raise InputError("--shard and --witness-group need at least one --site")
    load_vendor_record(config_file.parent)  # Names the cause if this is not the vendor's directory.
    with hold_lock(config_file.parent / "lock"):
        proposer = _ServiceProposer(config_file, shard, witness_group)
        return run_operation(
            config_file, lambda session: proposer.publish_proposals(session, sites), timeout_seconds
        )


async def _store_first_link(session: Session, mirror: Mirror, chain: RosterChain) -> None:
    """Anyone can read a proposal's enrolment, so its shard must know the site's first link before that."""
    if all(each.key != mirror.key for each in chain.list_mirrors()):
        client = ShardClient(session.http, session.get_shard_urls(mirror))
        await client.call(
            ADD_FIRST_LINK, ChainRequest(roster_notes=chain.notes[:1]), session.shard_timeout_seconds
        )


class _ServiceProposer:
    def __init__(self, config_file: Path, shard: str | None, group_index: int | None) -> None:
        record = load_vendor_record(config_file.parent)
        self._config = config = load_config(config_file, OperatorConfig)
        self._load_key = functools.cache(functools.partial(load_vendor_key, config))
        self._load_key(config.vendor_key)
        self._mirrors = {each.shard: each for each in list_enrolled_mirrors(record.layout, config.shards)}
        self._model_log_urls = list_model_log_urls(record.layout, config)
        self._first_model_log_urls = record.first_model_log_urls
        groups = record.witness_groups
        if shard is not None and shard not in self._mirrors:
            raise NotFoundError(f"the vendor has no shard named {shard}")
        if group_index is not None and not 0 <= group_index < len(groups):
            raise NotFoundError(f"the witness groups are 0 to {len(groups) - 1}, not {group_index}")
        self._shard = shard
        self._group = None if group_index is None else groups[group_index]
        self._witnesses = {get_key_name(witness): witness for group in groups for witness in group}
        self._group_sizes = {witness: len(group) for group in groups for witness in group}

    async def publish_proposals(self, session: Session, sites: Collection[str]) -> PublishedProposals:
        await require_newest_credentials(self._config, session, self._witnesses.values())
        # This records earlier moves, and gives a new shard the plan proposal.
        await rebuild_registry(session, self._config)
        enrolments = {
            slot: each for slot, each in session.load_enrolments().items() if not sites or each.site in sites
        }
        if unknown_sites := set(sites).difference(each.site for each in enrolments.values()):
            raise NotFoundError(f"the registry has no site named {', '.join(sorted(unknown_sites))}")
        model_chain = await session.model_log_client.fetch_chain()
        removed_sites = select_removed_sites(model_chain, enrolments.values())
        if sites and removed_sites:
            raise RefusedError(
                f"nothing was proposed: the vendor has removed {', '.join(sorted(removed_sites))}"
            )
        enrolments = {
            slot: each
            for slot, each in enrolments.items()
            if each.site not in removed_sites or (each.mirror and each.mirror.shard in self._mirrors)
        }
        chains = await fetch_site_chains(session, enrolments)
        # A leaked certificate may have repeated a proposal that the vendor had replaced.
        previous_records = await fetch_service_proposals(session, chains, repairs_page=True)
        result, records, moved_enrolments = PublishedProposals(), {}, []
        for slot, enrolment in enrolments.items():
            chain, is_removed = chains.get(slot), enrolment.site in removed_sites
            if is_removed and not (chain and self._has_outdated_witness(chain)):
                continue
            if chain is None:
                result.skipped_sites.append(enrolment.site)
                continue
            try:
                record = self._build_record(chain, model_chain, previous_records.get(slot))
            except InputError:  # The vendor may have deleted a key or a shard that only a removed site needs.
                if not is_removed:
                    raise
                continue
            except VerificationError as error:  # An owner can log any witness under the vendor's name.
                if sites:
                    raise
                result.refused_sites[enrolment.site] = str(error)
                continue
            if (mirror := (proposal := record.parse_proposal()).parse_mirror()) != chain.enrolment.mirror:
                await _store_first_link(session, mirror, chain)
                moved_enrolments.append(proposal.enrolment)
            if describe_roster_changes(proposal, chain):
                result.pending_sites[enrolment.site] = proposal.compute_sha256()
            # Without a serial, the registry may hold another proposal, which this one must replace.
            if record != previous_records.get(slot) or not record.serial:
                records[slot] = record
        await record_used_shards(session, moved_enrolments)
        await publish_service_proposals(session, records)
        return result

    def _build_record(
        self, chain: RosterChain, model_chain: RosterChain, stored: ArchivedServiceProposal | None
    ) -> ArchivedServiceProposal:
        previous = stored
        # Without a serial it is not the registry's copy, so a leaked former key may have signed it.
        if previous and not previous.serial and not select_signature(previous.note, self._config.vendor_key):
            previous = None
        previous_proposal = previous.parse_proposal() if previous else None
        proposal = self._build_proposal(chain, previous_proposal)
        signed_note = (
            previous.note if previous and previous.serial and proposal == previous_proposal else None
        )
        # The newest key's signature distinguishes the note from one by a leaked former key.
        note = self._sign_proposal(proposal, map(self._find_newest_key, (chain, model_chain)), signed_note)
        digests = set(stored.replaced_digests if stored else ())
        if stored and stored.note != note:
            digests |= compute_note_digests(stored.note)
        known_urls: tuple[str, ...] | None = self._first_model_log_urls
        if previous is not None:
            is_known = previous.site_has_model_log_urls or judge_services(previous, chain) == "accepted"
            known_urls = previous.parse_proposal().model_log_urls if is_known else None
        return ArchivedServiceProposal(
            note=note,
            replaced_digests=tuple(sorted(digests)),
            serial=previous.serial if previous else 0,
            changes_roster=bool(describe_roster_changes(proposal, chain)),
            site_has_model_log_urls=known_urls == proposal.model_log_urls,
        )

    def _find_newest_key(self, chain: RosterChain) -> str:
        """An owner can log any key, and that must not stop the proposals to other sites."""
        return [key for key in list_vendor_keys(chain) if key in self._config.vendor_keys][-1]

    def _sign_proposal(self, proposal: ServiceProposal, keys: Iterable[str], signed_note: str | None) -> str:
        """A key whose signature of `proposal` is in `signed_note` is not loaded."""
        notes = [
            (signed_note and select_signature(signed_note, key)) or proposal.sign_note(self._load_key(key))
            for key in dict.fromkeys(keys)
        ]
        lines = tuple(parse_note(note.encode()).signatures[0] for note in notes)
        return Note(proposal.encode_text(), lines).encode().decode()

    def _build_proposal(self, chain: RosterChain, previous: ServiceProposal | None) -> ServiceProposal:
        site = chain.enrolment.site
        shard = self._shard or (previous.parse_mirror() if previous else chain.list_mirrors()[-1]).shard
        if shard not in self._mirrors:
            raise NotFoundError(f"operator.toml lacks {shard}, the present or proposed shard of {site}")
        witnesses = self._find_live_witnesses(chain.roster.witnesses)
        if self._group is not None:
            # A witness catches up from half of its group, which must meet every quorum of the site.
            if any(self._group_sizes[witness] != len(self._group) for witness in witnesses):
                raise RefusedError(
                    f"the group has {len(self._group)} witnesses, and that of {site} has another size; "
                    "a proposal cannot change a quorum"
                )
            retired = list_retired_witnesses(chain, self._group)
            if retired and len(self._group) - len(retired) < len(witnesses):
                raise RefusedError(
                    f"{site} has removed {get_key_name(retired[0])} from its roster; only its owner's "
                    "`roster set-witnesses` adds it again"
                )
            witnesses = tuple(each for each in self._group if each not in retired)
        elif (
            previous is not None
            and len(previous.witnesses) >= len(witnesses)
            and not list_retired_witnesses(chain, previous.witnesses)
        ):
            witnesses = self._find_live_witnesses(previous.witnesses)
        if list_retired_witnesses(chain, witnesses):  # This directory predates a replacement.
            witnesses = tuple(
                each for each in chain.roster.witnesses if get_key_name(each) in self._witnesses
            )
        enrolment = replace(chain.enrolment, mirror=self._mirrors[shard])
        return ServiceProposal(
            enrolment=chain.roster.enrolment
            if enrolment == chain.enrolment
            else enrolment.sign_note(self._load_key(enrolment.vendor_key)),
            witnesses=witnesses,
            model_log_urls=self._model_log_urls,
        )

    def _has_outdated_witness(self, chain: RosterChain) -> bool:
        addresses = {(each.key, each.url) for each in chain.roster.witnesses}
        live_witnesses = self._find_live_witnesses(chain.roster.witnesses)
        return any((each.key, each.url) not in addresses for each in live_witnesses)

    def _find_live_witnesses(self, witnesses: Sequence[Witness]) -> tuple[Witness, ...]:
        """Return the present key and URL of each of `witnesses` that is the vendor's."""
        return tuple(
            self._witnesses[name] for name in map(get_key_name, witnesses) if name in self._witnesses
        )
