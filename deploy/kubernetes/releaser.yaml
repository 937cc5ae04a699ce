# The releaser. Its schedule.directory must be /outcomes, which is the existing claim `outcomes`, and its
# schedule.metrics_listen must be 0.0.0.0:7402.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: egressgate-releaser
spec:
  replicas: 1
  # The old pod stops first, because the state volume attaches to one node at a time.
  strategy:
    rollingUpdate: {maxSurge: 0, maxUnavailable: 1}
  selector:
    matchLabels: {egressgate/role: releaser}
  template:
    metadata:
      labels: {egressgate/role: releaser}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: egressgate
          image: ${IMAGE}
          args: [releaser, serve, --config, /site/releaser.toml, --state-directory, /state]
          ports:
            - {name: metrics, containerPort: 7402}
          resources:
            requests: {cpu: "1", memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /site/releaser.toml, subPath: releaser.toml}
            - {name: config, mountPath: /site/trust.toml, subPath: trust.toml}
            - {name: tls, mountPath: /site/releaser/tls}
            - {name: outcomes, mountPath: /outcomes, readOnly: true}
            - {name: state, mountPath: /state}
      volumes:
        - {name: config, secret: {secretName: releaser-config, defaultMode: 288}}  # 0440
        - {name: tls, secret: {secretName: releaser-tls, defaultMode: 288}}
        - {name: outcomes, persistentVolumeClaim: {claimName: outcomes, readOnly: true}}
        - {name: state, persistentVolumeClaim: {claimName: releaser-state}}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: releaser-state
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 1Gi}
---
# The only pod that reads rows reaches nothing but the gate and the cluster's DNS. Its metrics count
# rows without noise, so only the site's monitoring may connect.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: egressgate-releaser
spec:
  podSelector:
    matchLabels: {egressgate/role: releaser}
  policyTypes: [Ingress, Egress]
  ingress:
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
