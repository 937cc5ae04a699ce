# The vendor's registry, as one archive that merge.yaml extracts. A ConfigMap holds at most 1 MiB.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: registry
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 1Gi}
---
# Mounts the claim for one upload. Delete it afterwards, so that the merge can attach the volume on any node.
apiVersion: v1
kind: Pod
metadata:
  name: egressgate-registry-upload
spec:
  restartPolicy: Never
  terminationGracePeriodSeconds: 1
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
      command: [sleep, "900"]
      workingDir: /archive
      resources:
        requests: {cpu: 10m, memory: 32Mi}
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      volumeMounts:
        - {name: archive, mountPath: /archive}
  volumes:
    - {name: archive, persistentVolumeClaim: {claimName: registry}}
