# The accumulator, from `site add-accumulator accumulator:7400 --directory /outcomes`. That directory is the
# existing claim `outcomes`. Trainers' pods need the label egressgate/role: trainer.
apiVersion: v1
kind: Service
metadata:
  name: accumulator
spec:
  selector: {egressgate/role: accumulator}
  ports:
    - {name: https, port: 7400}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: egressgate-accumulator
spec:
  replicas: 1
  # The old pod stops first: of two accumulators that write one part, one discards its unflushed rows.
  strategy: {type: Recreate}
  selector:
    matchLabels: {egressgate/role: accumulator}
  template:
    metadata:
      labels: {egressgate/role: accumulator}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      terminationGracePeriodSeconds: 120  # It writes its sums before it exits.
      containers:
        - name: egressgate
          image: ${IMAGE}
          args: [accumulator, serve, --config, /node/node.toml]
          ports:
            - {name: https, containerPort: 7400}
            - {name: metrics, containerPort: 7402}
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
          resources:
            requests: {cpu: "2", memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /node/node.toml, subPath: node.toml}
            - {name: config, mountPath: /node/trust.toml, subPath: trust.toml}
            - {name: tls, mountPath: /node/tls}
            - {name: keys, mountPath: /node/keys}
            - {name: outcomes, mountPath: /outcomes}
            - {name: spool, mountPath: /tmp}
      volumes:
        - {name: config, secret: {secretName: accumulator-config, defaultMode: 288}}  # 0440
        - {name: tls, secret: {secretName: accumulator-tls, defaultMode: 288}}
        - {name: keys, secret: {secretName: accumulator-keys, defaultMode: 288}}
        - {name: outcomes, persistentVolumeClaim: {claimName: outcomes}}
        - {name: spool, emptyDir: {}}  # Un-noised rows of slow trainers, at most one for each connection.
---
# It sees rows, so it reaches nothing but the gate and the cluster's DNS. Its metrics count rows without noise.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: egressgate-accumulator
spec:
  podSelector:
    matchLabels: {egressgate/role: accumulator}
  policyTypes: [Ingress, Egress]
  ingress:
    - ports: [{port: 7400}]
      from:
        - podSelector:
            matchLabels: {egressgate/role: trainer}
    - ports: [{port: 7402}]
      from:
        - namespaceSelector:
            matchLabels: {kubernetes.io/metadata.name: monitoring}
  egress:
    - ports: [{port: 7400}]
      to:
        - podSelector:
            matchLabels: {egressgate/role: gate}
    - ports: [{port: 53, protocol: UDP}, {port: 53, protocol: TCP}]
      to:
        - namespaceSelector:
            matchLabels: {kubernetes.io/metadata.name: kube-system}
          podSelector:
            matchLabels: {k8s-app: kube-dns}
