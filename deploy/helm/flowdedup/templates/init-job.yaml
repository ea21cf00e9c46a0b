{{- /* A post-install hook would not do: `helm install --wait` runs it only once the pods are ready, which needs it. */}}
{{- if and .Release.IsInstall .Values.init }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
  labels: {{- include "flowdedup.labels" . | nindent 4 }}
spec:
  template:
    metadata:
      # The labels of the nodes would add this pod to their Services and disruption budget.
      labels: {app.kubernetes.io/name: flowdedup-init, app.kubernetes.io/instance: {{ .Release.Name | quote }}}
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        seccompProfile: {type: RuntimeDefault}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      containers:
        - name: init
          image: {{ .Values.image | quote }}
          args:
            - init
            # The volumes of an earlier installation may hold a cluster.
            - --if-not-exists
            - --timeout=10m
            - --api={{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc:4380
            {{- if not .Values.insecure }}
            - --credentials=/etc/flowdedup/credentials
            {{- end }}
          resources:
            requests: {cpu: 10m, memory: 128Mi}
            limits: {memory: 128Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          {{- if not .Values.insecure }}
          volumeMounts:
            - {name: credentials, mountPath: /etc/flowdedup/credentials, readOnly: true}
      volumes:
        - name: credentials
          secret:
            secretName: {{ required "adminSecret is required unless insecure is true or init is false" .Values.adminSecret }}
          {{- end }}
{{- end }}
