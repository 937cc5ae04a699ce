# One ingest node. It has no data and no signing key, so REPLICAS pods can share its name and certificate.
# NODE: the `name` in node.toml, and its host name. IMAGE: built from deploy/Dockerfile.
apiVersion: v1
kind: Service
metadata:
  name: ${NODE}
spec:
  selector: {egressgate/node: "${NODE}"}
  ports:
    - {name: https, port: 7400}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: ${NODE}
spec:
  # The tag rejects an unset variable.
  replicas: !!int ${REPLICAS}
  selector:
    matchLabels: {egressgate/node: "${NODE}"}
  template:
    metadata:
      labels: {egressgate/node: "${NODE}", egressgate/role: ingest}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      terminationGracePeriodSeconds: 15
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {egressgate/role: ingest}
      initContainers:
        # node.toml names its files relative to itself. Links follow a Secret's new routes.json.
        - name: link-configuration
          image: ${IMAGE}
          command: [sh, -c, "ln -sf /config/* /node/"]
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: node, mountPath: /node}
            - {name: config, mountPath: /config}
      containers:
        - name: egressgate
          image: ${IMAGE}
          args: [aggregator, serve, --config, /node/node.toml]
          envFrom:  # The object store's credentials, unless payload_uri or the pod's identity supplies them.
            - secretRef: {name: payload-store, optional: true}
          ports:
            - {name: https, containerPort: 7400}
            - {name: metrics, containerPort: 7402}
          livenessProbe:
            httpGet: {path: /healthz, port: metrics}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
          resources:  # The limit of four cores gives two workers, each of which can use 500 MiB.
            requests: {cpu: "2", memory: 1Gi}
            limits: {cpu: "4", memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: node, mountPath: /node}
            - {name: config, mountPath: /config}
            - {name: tls, mountPath: /node/tls}
            - {name: runtime, mountPath: /run/egressgate}
      volumes:
        - {name: node, emptyDir: {}}
        - {name: config, secret: {secretName: "${NODE}-config", defaultMode: 288}}  # 0440
        - {name: tls, secret: {secretName: "${NODE}-tls", defaultMode: 288}}
        - {name: runtime, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: egressgate-ingest
spec:
  podSelector:
    matchLabels: {egressgate/role: ingest}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: 7400}]
    - ports: [{port: 7402}]
      from:
        - namespaceSelector:
            matchLabels: {kubernetes.io/metadata.name: monitoring}
