# Lets the gates of GROUP reach one destination: the site's proxy, or else the witnesses or the shard.
# DESTINATION: a name for it. CIDR and PORT: its addresses and TCP port.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: ${GROUP}-to-${DESTINATION}
spec:
  podSelector:
    matchLabels: {egressgate/group: "${GROUP}", egressgate/role: gate}
  policyTypes: [Egress]
  egress:
    - ports:
        # The tag rejects an unset variable, which would otherwise allow every port.
        - port: !!int ${PORT}
      to:
        - ipBlock: {cidr: "${CIDR}"}
