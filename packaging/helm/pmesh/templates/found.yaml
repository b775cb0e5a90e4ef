# Only a template for `kubectl create job --from`. Empty roots may have lost their disks, so no hook
# or schedule may found a control plane on them.
apiVersion: batch/v1
kind: CronJob
metadata: {name: {{ .Release.Name }}-found}
spec:
  suspend: true
  # The 31st of February
  schedule: "0 0 31 2 *"
  jobTemplate:
    spec:
      backoffLimit: 0
      # An order that waited for a machine must not be given much later.
      activeDeadlineSeconds: 300
      template:
        spec:
          {{- include "pmesh.pod" . | nindent 10 }}
          restartPolicy: Never
          containers:
            - name: found
              image: {{ include "pmesh.image" . }}
              args: [control, found, --credentials=/credentials, {{ print "--control=" (include "pmesh.rootAddresses" .) | quote }}]
              {{ include "pmesh.container" . }}
              volumeMounts:
                - {name: tmp, mountPath: /tmp}
                - {name: credentials, mountPath: /credentials, readOnly: true}
          {{- include "pmesh.volumes" (list . "admin/founder" "") | nindent 10 }}
