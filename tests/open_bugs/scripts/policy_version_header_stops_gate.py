"""A release whose `egressgate-policy-version` has a date beyond the year 9999 terminates the gate's
leader.

Trigger: a client of docs/http-api.md, with the releaser's certificate, states the header's fifth number in
seconds since 1970 instead of days. It retries a request whose outcome is unknown at the next replica,
which terminates the next leader.
Cause: `parse_policy_version` (api/policy_version.py) accepts 18 digits, and `check_policy_version`
(gate/policy_version.py) passes them to `convert_to_date`. `Sequencer._add_batch` does not catch the
OverflowError, so it ends the leader task and the process.
"""

import base64
import datetime
import hashlib
import http.client
import json
import os
import ssl
import struct
import time

from deployment_support import COUNT_PLAN, create_deployment, run_script


def check_promise(has_trigger):
    with create_deployment() as deployment:
        deployment.create_vendor()
        gates = deployment.create_site("acme", COUNT_PLAN)
        tls = deployment.root / "acme/releaser/tls"
        context = ssl.create_default_context(cafile=tls / "ca.pem")
        context.load_cert_chain(tls / "certificate.pem", tls / "key.pem")

        def send_request(index, path, message, headers):
            connection = http.client.HTTPSConnection(
                f"g{index}.acme.example", 7500 + 3 * index, context=context, timeout=20
            )
            connection.request(
                "POST", path, json.dumps(message), {"content-type": "application/json", **headers}
            )
            response = connection.getresponse()
            return response.status, json.loads(response.read()), response.headers

        _, reply, headers = send_request(0, "/v1/plan", {}, {})
        version = headers["egressgate-policy-version"]
        if has_trigger:
            version = f"{version.rpartition(',')[0]},{int(time.time())}"
        message = {
            "window": str(datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(1)),
            "plan_sha256": hashlib.sha256(base64.b64decode(reply["plan"])).hexdigest(),
            "totals": {"tasks": base64.b64encode(struct.pack("<q", 5 << 30)).decode()},
            "attempt_id": base64.b64encode(os.urandom(16)).decode(),
        }
        results = []
        for index in range(3):
            try:
                results.append(
                    send_request(
                        index,
                        "/v1/release",
                        message,
                        {"egressgate-policy-version": version, "egressgate-minimum-serials": "0,0,0"},
                    )[0]
                )
            except (OSError, http.client.HTTPException) as error:
                results.append(type(error).__name__)
            time.sleep(2)
        exit_codes = {name: code for name in gates if (code := deployment.processes[name].poll()) is not None}
        return (
            not exit_codes,
            "three replies and three running replicas",
            f"replies {results}, exited replicas {exit_codes}",
        )


run_script(check_promise)
