# One server. Every replica has its own keys, so each is a StatefulSet of one pod.
# NODE: the `name` in node.toml, and its host name. COMMAND: gate, witness or aggregator.
# GROUP: the replica or witness group. IMAGE: built from deploy/Dockerfile.
apiVersion: v1
kind: Service
metadata:
  name: ${NODE}
spec:
  clusterIP: None
  # A replica becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  selector: {egressgate/node: "${NODE}"}
  ports:
    - {name: https, port: 7400}
    - {name: peer, port: 7401}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: ${NODE}
spec:
  serviceName: ${NODE}
  replicas: 1
  selector:
    matchLabels: {egressgate/node: "${NODE}"}
  template:
    metadata:
      labels:
        egressgate/node: ${NODE}
        egressgate/group: ${GROUP}
        egressgate/role: ${COMMAND}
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
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {egressgate/group: "${GROUP}"}
      # DoNotSchedule would exclude every machine that has no zone label.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {egressgate/group: "${GROUP}"}
      initContainers:
        # node.toml names its files relative to itself. Links, unlike subPath mounts, follow Secret updates.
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
          args: ["${COMMAND}", serve, --config, /node/node.toml]
          ports:
            - {name: https, containerPort: 7400}
            - {name: peer, containerPort: 7401}
            - {name: metrics, containerPort: 7402}
          startupProbe:
            httpGet: {path: /healthz, port: metrics}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: metrics}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
          resources:  # Each of a shard's ingest workers can add 200 MiB. `worker_count` sets their number.
            requests: {cpu: 250m, memory: 1Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: node, mountPath: /node}
            - {name: config, mountPath: /config}
            - {name: tls, mountPath: /node/tls}
            - {name: keys, mountPath: /node/keys}
            - {name: data, mountPath: /node/data}
            - {name: runtime, mountPath: /run/egressgate}
      volumes:
        - {name: node, emptyDir: {}}
        - {name: config, secret: {secretName: "${NODE}-config", defaultMode: 288}}  # 0440
        - {name: tls, secret: {secretName: "${NODE}-tls", defaultMode: 288}}
        - {name: keys, secret: {secretName: "${NODE}-keys", defaultMode: 288}}
        # The marker survives a container restart. A new pod counts as a reboot.
        - {name: runtime, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
