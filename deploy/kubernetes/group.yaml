# One replica or witness group. GROUP: as in node.yaml. MIN_AVAILABLE: its number of members, less one.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: ${GROUP}
spec:
  # A rescheduled replica is verified, and ready, only once every member has acknowledged it.
  # The pods have several controllers, so the budget is an absolute count. The tag rejects an unset variable.
  minAvailable: !!int ${MIN_AVAILABLE}
  selector:
    matchLabels: {egressgate/group: "${GROUP}"}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: ${GROUP}
spec:
  podSelector:
    matchLabels: {egressgate/group: "${GROUP}"}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: 7400}]
    - ports: [{port: 7401}]
      from:
        - podSelector:
            matchLabels: {egressgate/group: "${GROUP}"}
    - ports: [{port: 7402}]
      from:
        - namespaceSelector:
            matchLabels: {kubernetes.io/metadata.name: monitoring}
---
# A gate sees un-noised totals. It reaches its peers, the site's witness and the cluster's DNS, and otherwise
# only what outbound.yaml allows. This policy selects no pod in a group of another role.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: ${GROUP}-egress
spec:
  podSelector:
    matchLabels: {egressgate/group: "${GROUP}", egressgate/role: gate}
  policyTypes: [Egress]
  egress:
    - ports: [{port: 7400}, {port: 7401}]
      to:
        - podSelector:
            matchLabels: {egressgate/group: "${GROUP}"}
    - ports: [{port: 7400}]
      to:
        - podSelector:
            matchLabels: {egressgate/role: witness}
    - ports: [{port: 53, protocol: UDP}, {port: 53, protocol: TCP}]
      to:
        - namespaceSelector:
            matchLabels: {kubernetes.io/metadata.name: kube-system}
          podSelector:
            matchLabels: {k8s-app: kube-dns}
