"""A replica's requests to witnesses.

A checkpoint beyond the genesis entry leaves only with a replica majority's cosignatures.
"""

import contextlib
import dataclasses
import functools
from collections.abc import Awaitable, Callable, Sequence

from egressgate.api import witness
from egressgate.api.roster_proof import SignedReport
from egressgate.api.rosters import ChainRequest, add_rosters, select_first_epoch
from egressgate.errors import (
    EgressGateError,
    UnavailableError,
)
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.log_state import build_genesis_leaf
from egressgate.ledger.roster import Roster, Witness
from egressgate.node.environment import Environment
from egressgate.signedlog.keyring import Keyring
from egressgate.signedlog.outbound_paths import OutboundPaths
from egressgate.signedlog.witness_timeouts import WitnessTimeouts
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.keys import parse_verifier_key
from egressgate.tlog.merkle import hash_leaf
from egressgate.tlog.note import Note, NoteSignature, select_signatures, sign_text
from egressgate.tlog.witness_protocol import AddCheckpoint
from egressgate.transport.call_history import Candidate
from egressgate.transport.calls import Answers, Attempt, Spawn, run_call
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.rpc import Call, call_endpoint
from egressgate.transport.signed import SIGNER_HEADER
from egressgate.transport.timing import MAX_CALL_SECONDS

WitnessAttempt = Attempt[str]  # Its target is the URL of a witness.


class WitnessRequests(OutboundPaths):
    def __init__(
        self,
        environment: Environment,
        member_id: int,
        keyring: Keyring,
        get_chain: Callable[[], RosterChain],
    ) -> None:
        super().__init__(environment, member_id, keyring, get_chain)
        self._witness_timeouts = WitnessTimeouts(self.compute_timeout_seconds)
        self.limit_witness_calls = self._witness_timeouts.limit_calls

    async def call_witnesses(
        self,
        rosters: Sequence[Roster],
        send: Callable[[Witness, WitnessAttempt], Awaitable[None]],
        is_enough: Callable[[], bool],
        spawn: Spawn | None,
        *,
        operation: str,
        straggler_seconds: float | None = None,
    ) -> Answers[str, None]:
        """Run `send` for each witness of `rosters` until `is_enough()`. The rest continue in `spawn`."""
        if (chain := self._get_approving_chain()) is self._next_chain:
            rosters = [*rosters, chain.roster]
        witnesses = {each.key: each for roster in rosters for each in roster.witnesses}.values()

        async def send_request(attempt: WitnessAttempt) -> None:
            # While a witness changes its key, its URL has two. It can answer for only one of them.
            *old_witnesses, newest_witness = (each for each in witnesses if each.url == attempt.target)
            for old_witness in old_witnesses:
                with contextlib.suppress(EgressGateError):
                    await send(old_witness, attempt)
            await send(newest_witness, attempt)

        # Equally fast witnesses reply in the order of the requests. Shuffling puts each in some quorums.
        urls = list(dict.fromkeys(each.url for each in witnesses))
        self._environment.random.shuffle(urls)
        call = functools.partial(
            run_call,
            self._history,
            [Candidate(url, via) for via in (None, *self._list_relay_ids()) for url in urls],
            timeout_seconds=self.compute_timeout_seconds(),
            needed_count=max(roster.witness_threshold for roster in rosters),
            is_enough=lambda _: is_enough(),
            fan_out="all",
            operation=operation,
            fails_fast=True,
            max_timeout_seconds=MAX_CALL_SECONDS,
            straggler_seconds=straggler_seconds,
            spawn=spawn,
        )
        return await self._witness_timeouts.run_call(urls, send_request, call)

    async def send_checkpoint(
        self,
        attempt: WitnessAttempt,
        note: Note,
        old_size: int,
        proof: list[bytes],
        epoch: int | None = None,
        next_chain: RosterChain | None = None,
        *,
        log_key: str | None = None,
    ) -> Response:
        """Send a C2SP `add-checkpoint` request.

        If the log's own roster does not name the witness, the lost roster `epoch` or `next_chain` does.
        The signature of `log_key` replaces that of the roster's log key.
        """
        roster = self._get_chain().roster
        roster.verify_replica_signatures(note)
        if log_key is not None and log_key != roster.log_key:
            cosignatures = select_signatures(note.signatures, roster.signer_keys[1:])
            note = Note(note.text, (self._sign_with_log_key(note.text, log_key), *cosignatures))
        return await self._post_checkpoint(attempt, roster, note, old_size, proof, epoch, next_chain)

    async def send_genesis_checkpoint(self, attempt: WitnessAttempt, chain: RosterChain) -> Response:
        """Ask a standard witness for its size in the newest generation of `chain`, which the log may lack.

        The rosters determine the checkpoint. With an old size of 1, it changes no witness's tree.
        """
        roster = chain.roster
        first_epoch = next(each.epoch for each in chain.rosters if each.generation == roster.generation)
        root = hash_leaf(build_genesis_leaf(chain.notes[: first_epoch + 1]).entry)
        text = Checkpoint(roster.origin, 1, root).encode()
        note = Note(text, (self._sign_with_log_key(text, roster.log_key),))
        return await self._post_checkpoint(attempt, roster, note, 1, [], roster.epoch, chain)

    def _sign_with_log_key(self, text: bytes, log_key: str) -> NoteSignature:
        if (key := self._keyring.find_key(log_key)) is None:
            raise UnavailableError(f"key_directory of member {self._member_id} lacks the log key {log_key}")
        return sign_text(text, key)

    async def _post_checkpoint(
        self,
        attempt: WitnessAttempt,
        roster: Roster,
        note: Note,
        old_size: int,
        proof: list[bytes],
        epoch: int | None,
        next_chain: RosterChain | None,
    ) -> Response:
        checkpoint = roster.parse_own_checkpoint(note)
        request = Request(
            "POST",
            witness.ADD_CHECKPOINT_PATH,
            AddCheckpoint(old_size, proof, note.encode()).encode(),
            {witness.ROSTER_EPOCH_HEADER: str(roster.epoch)},
        )
        client = self._create_client(
            attempt.via,
            next_chain,
            generation=roster.generation,
            tree_size=checkpoint.size,
            root=checkpoint.root,
            **({} if epoch is None else {"epoch": epoch}),  # A relay accepts no null.
        )
        return await attempt.bind_client(client).send_request(
            attempt.target, request, attempt.timeout_seconds
        )

    async def send_roster(
        self, attempt: WitnessAttempt, target: Witness, next_chain: RosterChain | None = None
    ) -> None:
        """Send the log's own chain. `next_chain` only approves a witness that is not in it."""
        chain, held_keys = (
            self._get_chain(),
            {key.verifier.encode(): key for key in self._keyring.list_cosignature_keys()},
        )
        # The witness usually holds the last roster but one.
        rosters = (*reversed(chain.rosters[:-1]), chain.roster)
        vkeys = dict.fromkeys(roster.replicas[self._member_id].key for roster in rosters)
        if any(roster.supersessions for roster in chain.rosters):  # Or one of the superseded branch.
            vkeys |= dict.fromkeys(held_keys)
        keys = [held_keys[vkey] for vkey in vkeys if vkey in held_keys]

        async def send_page(page: ChainRequest) -> None:
            client = self._create_client(
                attempt.via, next_chain or chain, generation=chain.roster.generation, epoch=page.epoch
            )
            await witness.send_endorsed_links(
                attempt.bind_client(client),
                target,
                page,
                keys,
                self._environment.random,
                attempt.timeout_seconds,
            )

        # A third party's witness may be of version 0.4.0, which accepts only a whole chain.
        await add_rosters(send_page, chain.notes, select_first_epoch(chain.notes, 0))

    async def fetch_report(
        self,
        attempt: WitnessAttempt,
        target: Witness,
        roster: Roster | None = None,
        *,
        lists_trees: bool = False,
        chain: RosterChain | None = None,
    ) -> witness.LogReport:
        """Ask for the generation of `roster`, by default the log's own. `chain` approves `target`."""
        roster = roster or self._get_chain().roster
        client = self._create_client(attempt.via, chain, generation=roster.generation, epoch=roster.epoch)
        return await call_endpoint(
            attempt.bind_client(client),
            attempt.target,
            witness.REPORT_LOG,
            witness.LogQuery(origin=roster.origin, lists_trees=lists_trees),
            attempt.timeout_seconds,
            self._create_credentials(self._get_chain(), parse_verifier_key(target.key).name, target.key),
        )

    async def fetch_signed_report(
        self, attempt: WitnessAttempt, target: Witness, roster: Roster, nonce: bytes
    ) -> tuple[witness.LogReport, SignedReport]:
        """Like `fetch_report`, and return the reply for a third party to verify too."""
        client = self._create_client(attempt.via, generation=roster.generation, epoch=roster.epoch)
        credentials = self._create_credentials(
            self._get_chain(), parse_verifier_key(target.key).name, target.key
        )
        call = Call(
            witness.REPORT_LOG,
            witness.LogQuery(origin=roster.origin),
            dataclasses.replace(credentials, nonce=nonce),
        )
        response = await attempt.bind_client(client).send_request(
            attempt.target, call.request, attempt.timeout_seconds
        )
        signed = SignedReport(signer=call.request.headers[SIGNER_HEADER], response=response)
        return call.decode_reply(response), signed
