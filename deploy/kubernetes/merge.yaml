# The weekly merge. The label is the ISO week, so a retry adds no second version.
apiVersion: batch/v1
kind: CronJob
metadata:
  name: egressgate-merge
spec:
  schedule: "0 6 * * 1"
  timeZone: Etc/UTC
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 20
      podFailurePolicy:
        rules:
          # A failed verification, bad input or a refusal needs an operator; 75 (unavailable) is retried.
          - {action: FailJob, onExitCodes: {operator: In, values: [1, 2, 3]}}
      template:
        spec:
          restartPolicy: Never
          automountServiceAccountToken: false
          enableServiceLinks: false
          securityContext:
            runAsNonRoot: true
            runAsUser: 10001
            runAsGroup: 10001
            fsGroup: 10001
            seccompProfile: {type: RuntimeDefault}
          initContainers:
            - name: extract-registry
              image: ${IMAGE}
              command: [tar, --extract, --gzip, --file, /archive/registry.tar.gz, --directory, /vendor]
              securityContext:
                allowPrivilegeEscalation: false
                readOnlyRootFilesystem: true
                capabilities: {drop: [ALL]}
              volumeMounts:
                - {name: archive, mountPath: /archive, readOnly: true}
                - {name: registry, mountPath: /vendor}
          containers:
            - name: egressgate
              image: ${IMAGE}
              # Raise --min-sites to most of your fleet.
              command:
                - sh
                - -c
                - exec egressgate model merge --label "`date -u +%G-w%V`" --recipe /vendor/recipe.toml --min-sites 3 --timeout 600 --json --config /vendor/operator.toml
              env:
                # With "1", each merge is a candidate. See docs/candidates.md.
                - {name: EGRESSGATE_CANDIDATE, value: "0"}
              resources:
                requests: {cpu: "1", memory: 2Gi}
              securityContext:
                allowPrivilegeEscalation: false
                readOnlyRootFilesystem: true
                capabilities: {drop: [ALL]}
              volumeMounts:
                - {name: config, mountPath: /vendor/operator.toml, subPath: operator.toml}
                # Loss gradients need a negative learning_rate. See docs/models.md.
                - {name: config, mountPath: /vendor/recipe.toml, subPath: recipe.toml}
                - {name: config, mountPath: /vendor/operator/outbound-ca.pem, subPath: outbound-ca.pem}
                - {name: tls, mountPath: /vendor/operator/tls}
                - {name: registry, mountPath: /vendor/registry, subPath: registry, readOnly: true}
                - {name: spool, mountPath: /tmp}
          volumes:
            - {name: config, secret: {secretName: operator-config, defaultMode: 288}}  # 0440
            - {name: tls, secret: {secretName: operator-tls, defaultMode: 288}}
            - {name: archive, persistentVolumeClaim: {claimName: registry, readOnly: true}}  # registry.yaml
            - {name: registry, emptyDir: {sizeLimit: 1Gi}}
            - {name: spool, emptyDir: {}}  # The week's payloads, apart from those of wide updates.
