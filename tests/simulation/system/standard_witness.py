"""A third party's witness: C2SP tlog-witness only, with no rosters, no reports and a perfect disk."""

import asyncio

from egressgate.errors import VerificationError
from egressgate.node.environment import Environment
from egressgate.tlog.checkpoint import parse_checkpoint
from egressgate.tlog.keys import SigningKey
from egressgate.tlog.merkle import EMPTY_ROOT, verify_consistency
from egressgate.tlog.note import cosign_text, parse_note
from egressgate.tlog.witness_protocol import MAX_ADD_CHECKPOINT_BYTES, SIZE_CONTENT_TYPE, parse_add_checkpoint
from egressgate.transport.interfaces import Request, Response


class StandardWitness:
    def __init__(
        self, key: SigningKey, heads: dict[str, tuple[int, bytes]], environment: Environment
    ) -> None:
        """`heads` holds each origin's size and root, and outlives the process."""
        self._key = key
        self._heads = heads
        self._environment = environment

    async def run(self) -> None:
        await asyncio.Event().wait()

    def is_ready(self) -> bool:
        return True

    def get_max_request_bytes(self, _request: Request) -> int:
        return MAX_ADD_CHECKPOINT_BYTES

    async def handle_request(self, request: Request) -> Response:
        if request.path != "/add-checkpoint":
            return Response(404)
        submission = parse_add_checkpoint(request.body)
        text = parse_note(submission.note).text
        checkpoint = parse_checkpoint(text)
        size, root = self._heads.get(checkpoint.origin, (0, EMPTY_ROOT))
        if submission.old_size != size:
            return Response(409, b"%d\n" % size, {"content-type": SIZE_CONTENT_TYPE})
        try:
            verify_consistency(size, checkpoint.size, submission.proof, root, checkpoint.root)
        except VerificationError:
            return Response(422)
        self._heads[checkpoint.origin] = (checkpoint.size, checkpoint.root)
        return Response(200, cosign_text(text, self._key, int(self._environment.get_time_seconds())).encode())
