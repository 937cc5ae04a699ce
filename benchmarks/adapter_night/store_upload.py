"""Each site writes the size of its tensors straight to the object store, in parts, without TLS."""

import datetime
import json
import multiprocessing
import os
import sys
import time
from functools import partial

from obstore.store import S3Store

from benchmarks.adapter_night.links import enter_host
from benchmarks.adapter_night.services import BUCKET_NAME, STORE_HOST, STORE_PORT
from benchmarks.adapter_night.upload_job import TIMEOUT_SECONDS, UploadJob, print_round
from tests.support.object_store import ENVIRONMENT


def open_bucket(timeout_seconds: float) -> S3Store:
    """The client repeats no request. It divides `connect_timeout` among the addresses of the store."""
    return S3Store(
        BUCKET_NAME,
        endpoint=f"http://{STORE_HOST}:{STORE_PORT}",
        access_key_id=ENVIRONMENT["AWS_ACCESS_KEY_ID"],
        secret_access_key=ENVIRONMENT["AWS_SECRET_ACCESS_KEY"],
        region=ENVIRONMENT["AWS_DEFAULT_REGION"],
        unsigned_payload=True,
        client_options={
            "allow_http": True,
            "connect_timeout": "60s",
            "timeout": datetime.timedelta(seconds=timeout_seconds),
        },
        retry_config={"max_retries": 0},
    )


def upload_tensors(job: UploadJob, send_time: float, host: str) -> float:
    os.setsid()  # Linux weighs sessions first, and each gate also has its own.
    enter_host(host)
    bucket, data = open_bucket(TIMEOUT_SECONDS), os.urandom(job.count_bytes())
    time.sleep(send_time - time.time())
    bucket.put(f"direct/{host}", data)
    return time.time() - send_time


def main() -> None:
    job = UploadJob(**json.loads(sys.argv[1]))
    for index in range(job.round_count):
        upload = partial(upload_tensors, job, job.choose_send_time(index))
        with multiprocessing.get_context("fork").Pool(len(job.client_hosts), maxtasksperchild=1) as pool:
            print_round(dict(zip(job.client_hosts, pool.map(upload, job.client_hosts, 1), strict=True)))


if __name__ == "__main__":
    main()
