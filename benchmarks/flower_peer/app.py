"""The ServerApp and ClientApp for a SuperLink and its SuperNodes."""

import time

from flwr.app import ArrayRecord, Context, Message, RecordDict
from flwr.clientapp import ClientApp
from flwr.serverapp import Grid, ServerApp

from .job import ROUND_TIMEOUT_SECONDS, compute_site_update, load_job, record_round

PULL_INTERVAL_SECONDS = 0.2  # `Grid.send_and_receive` would sleep for 3 s between pulls.

client_app = ClientApp()
server_app = ServerApp()


@client_app.train()
def send_update(message: Message, context: Context) -> Message:
    update = compute_site_update(int(context.node_config["partition-id"]))
    return Message(RecordDict({"update": ArrayRecord([update])}), reply_to=message)


@server_app.main()
def run_rounds(grid: Grid, _: Context) -> None:
    job = load_job()
    while len(node_ids := list(grid.get_node_ids())) < len(job["outcome_files"]):
        time.sleep(PULL_INTERVAL_SECONDS)
    for _ in range(job["round_count"]):
        start_time = time.monotonic()
        pending_ids = set(grid.push_messages([Message(RecordDict(), node, "train") for node in node_ids]))
        aggregate = 0
        while pending_ids:
            if time.monotonic() - start_time > ROUND_TIMEOUT_SECONDS:
                raise TimeoutError(f"{len(pending_ids)} replies are missing after {ROUND_TIMEOUT_SECONDS} s")
            time.sleep(PULL_INTERVAL_SECONDS)
            for reply in grid.pull_messages(list(pending_ids)):
                pending_ids.remove(reply.metadata.reply_to_message_id)
                aggregate += reply.content["update"].to_numpy_ndarrays()[0]
        record_round(time.monotonic() - start_time, aggregate)
