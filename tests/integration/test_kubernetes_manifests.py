"""What the Kubernetes templates allow, evaluated from their text. No cluster runs here."""

import collections
import ipaddress
import re
import shlex
import string
import subprocess
from pathlib import Path
from typing import Any

import pytest
import yaml

REPOSITORY = Path(__file__).parents[2]
VARIABLES = {
    "IMAGE": "egressgate",
    "NODE": "acme-gate-0",
    "GROUP": "acme-gate",
    "COMMAND": "gate",
    "MIN_AVAILABLE": "2",
    "DESTINATION": "proxy",
    "CIDR": "192.0.2.10/32",
    "PORT": "3128",
    "REPLICAS": "2",
}
# The namespace and labels of each pod.
PODS = {
    "gate": ("site", {"egressgate/group": "acme-gate", "egressgate/role": "gate"}),
    "witness": ("site", {"egressgate/group": "acme-witness", "egressgate/role": "witness"}),
    "releaser": ("site", {"egressgate/role": "releaser"}),
    "accumulator": ("site", {"egressgate/role": "accumulator"}),
    "trainer": ("site", {"egressgate/role": "trainer"}),
    "ingest": ("site", {"egressgate/role": "ingest"}),
    "other": ("site", {}),
    "dns": ("kube-system", {"k8s-app": "kube-dns"}),
    "prometheus": ("monitoring", {}),
}
PEERS = (*PODS, "192.0.2.10", "192.0.2.11")
PORTS = (53, 443, 3128, 7400, 7401, 7402)


def render_manifests(kind: str, pattern: str = "*.yaml", **overrides: str) -> list[Any]:
    variables = collections.defaultdict(str, VARIABLES | overrides)
    texts = [path.read_text() for path in (REPOSITORY / "deploy/kubernetes").glob(pattern)]
    streams = [yaml.safe_load_all(string.Template(text).substitute(variables)) for text in texts]
    return [manifest["spec"] for stream in streams for manifest in stream if manifest["kind"] == kind]


def is_selected(selector: Any, labels: dict[str, str]) -> bool:
    return selector.get("matchLabels", {}).items() <= labels.items()


def is_matching_peer(entry: Any, peer: str) -> bool:
    if peer not in PODS:
        return "ipBlock" in entry and ipaddress.ip_address(peer) in ipaddress.ip_network(
            entry["ipBlock"]["cidr"]
        )
    namespace, labels = PODS[peer]
    namespaces = entry.get("namespaceSelector", {"matchLabels": {"kubernetes.io/metadata.name": "site"}})
    return (
        "ipBlock" not in entry
        and is_selected(namespaces, {"kubernetes.io/metadata.name": namespace})
        and is_selected(entry.get("podSelector", {}), labels)
    )


def list_allowed_connections(pod: str, direction: str, **overrides: str) -> set[tuple[str, int]]:
    """Policies are additive. A pod that none selects, or a rule without peers or ports, allows everything."""
    policies = [
        policy
        for policy in render_manifests("NetworkPolicy", **overrides)
        if direction in policy["policyTypes"] and is_selected(policy["podSelector"], PODS[pod][1])
    ]
    rules = [rule for policy in policies for rule in policy.get(direction.lower(), [])] if policies else [{}]
    key = "to" if direction == "Egress" else "from"
    return {
        (peer, port)
        for rule in rules
        for peer in PEERS
        if not rule.get(key) or any(is_matching_peer(entry, peer) for entry in rule[key])
        for port in [entry["port"] for entry in rule.get("ports", [])] or PORTS
    }


def test_gate_reaches_only_its_peers_its_witness_dns_and_the_named_destination() -> None:
    expected = {("gate", 7400), ("gate", 7401), ("witness", 7400), ("dns", 53), ("192.0.2.10", 3128)}
    assert list_allowed_connections("gate", "Egress") == expected


def test_egress_policy_of_a_gate_does_not_isolate_another_role() -> None:
    assert ("192.0.2.11", 443) in list_allowed_connections("witness", "Egress", GROUP="acme-witness")


def test_releaser_accepts_only_scrapes_and_reaches_only_the_gate_and_dns() -> None:
    assert list_allowed_connections("releaser", "Ingress") == {("prometheus", 7402)}
    assert list_allowed_connections("releaser", "Egress") == {("gate", 7400), ("dns", 53)}


def test_accumulator_accepts_only_trainers_and_scrapes_and_reaches_only_the_gate_and_dns() -> None:
    assert list_allowed_connections("accumulator", "Ingress") == {("trainer", 7400), ("prometheus", 7402)}
    assert list_allowed_connections("accumulator", "Egress") == {("gate", 7400), ("dns", 53)}


def test_accumulator_can_write_slow_rows_to_its_temporary_directory() -> None:
    (deployment,) = render_manifests("Deployment", "accumulator.yaml")
    pod = deployment["template"]["spec"]
    (container,) = pod["containers"]
    (mount,) = [mount for mount in container["volumeMounts"] if mount["mountPath"] == "/tmp"]
    assert not mount.get("readOnly") and {"name": mount["name"], "emptyDir": {}} in pod["volumes"]


def test_ingest_node_has_no_key_or_claim_and_shows_its_metrics_only_to_monitoring() -> None:
    (deployment,) = render_manifests("Deployment", "ingest.yaml")
    volumes = deployment["template"]["spec"]["volumes"]
    assert [volume["name"] for volume in volumes if "emptyDir" not in volume] == ["config", "tls"]
    expected = {(peer, 7400) for peer in PEERS} | {("prometheus", 7402)}
    assert list_allowed_connections("ingest", "Ingress") == expected


def test_state_directory_of_the_releaser_is_a_writable_claim() -> None:
    (deployment,) = render_manifests("Deployment", "releaser.yaml")
    pod = deployment["template"]["spec"]
    (container,) = pod["containers"]
    directory = container["args"][container["args"].index("--state-directory") + 1]
    (mount,) = [mount for mount in container["volumeMounts"] if mount["mountPath"] == directory]
    (volume,) = [volume for volume in pod["volumes"] if volume["name"] == mount["name"]]
    assert not mount.get("readOnly") and volume["persistentVolumeClaim"] == {"claimName": "releaser-state"}
    assert len(render_manifests("PersistentVolumeClaim", "releaser.yaml")) == 1


def test_members_of_a_group_are_spread_over_zones() -> None:
    (stateful_set,) = render_manifests("StatefulSet", "node.yaml")
    pod = stateful_set["template"]
    (constraint,) = pod["spec"]["topologySpreadConstraints"]
    assert (constraint["topologyKey"], constraint["maxSkew"]) == ("topology.kubernetes.io/zone", 1)
    assert is_selected(constraint["labelSelector"], pod["metadata"]["labels"])


def test_disruption_budget_is_an_integer_minimum() -> None:
    (budget,) = render_manifests("PodDisruptionBudget")
    assert budget["minAvailable"] == 2 and "maxUnavailable" not in budget


@pytest.mark.parametrize("variable", ["PORT", "MIN_AVAILABLE", "REPLICAS"])
def test_unset_number_is_a_parse_error_and_not_a_permissive_null(variable: str) -> None:
    with pytest.raises((ValueError, IndexError)):
        render_manifests("NetworkPolicy", **{variable: ""})


def test_documented_upload_reaches_the_merge_and_a_truncated_one_changes_nothing(tmp_path: Path) -> None:
    manual = (REPOSITORY / "docs/deployment.md").read_text().replace("\\\n", "")
    ((create_command, upload_command),) = re.findall(r"(?m)^(tar .*) \| kubectl exec .*? -- (.*)$", manual)
    source, claim, volume = tmp_path / "vendor/registry", tmp_path / "claim", tmp_path / "volume"
    for directory in (source, claim, volume):
        directory.mkdir(parents=True)
    (source / "acme.enrolment").write_text("signed note")
    archive = subprocess.check_output(shlex.split(create_command), cwd=tmp_path)
    for data in (archive, archive[:-10], b""):
        process = subprocess.run(shlex.split(upload_command), cwd=claim, input=data, capture_output=True)
        assert (process.returncode == 0) == (data == archive)

    (job,) = render_manifests("CronJob")
    pod = job["jobTemplate"]["spec"]["template"]["spec"]
    assert not any("configMap" in entry for entry in pod["volumes"])
    (extractor,), (merger,) = pod["initContainers"], pod["containers"]
    command, directories = shlex.join(extractor["command"]), {"archive": claim, "registry": volume}
    for mount in extractor["volumeMounts"]:
        command = command.replace(f" {mount['mountPath']}", f" {directories[mount['name']]}")
    subprocess.run(shlex.split(command), check=True)
    (mount,) = [mount for mount in merger["volumeMounts"] if mount["mountPath"] == "/vendor/registry"]
    assert (directories[mount["name"]] / mount["subPath"] / "acme.enrolment").read_text() == "signed note"
