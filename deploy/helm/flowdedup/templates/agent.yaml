{{- if .Values.agent.enabled }}
{{- $agent := .Values.agent }}
{{- $endpoint := printf "%s.%s.svc:4317" .Release.Name .Release.Namespace }}
{{- $config := dict "endpoint" $endpoint "otlp-grpc" ":4317" "otlp-http" ":4318" }}
{{- if not .Values.insecure }}
{{- $_ := set $config "credentials" "/etc/flowdedup/credentials" }}
{{- end }}
{{- if $agent.spoolHostPath }}
{{- $_ := set $config "spool-directory" "/var/lib/flowdedup/spool" }}
{{- end }}
{{- $config = mergeOverwrite $config $agent.config }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-agent
  labels: {{- include "flowdedup.agentLabels" . | nindent 4 }}
data:
  agent.yaml: | {{- toYaml $config | nindent 4 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-agent
  labels: {{- include "flowdedup.agentLabels" . | nindent 4 }}
spec:
  # Unmasked spans never leave their machine.
  internalTrafficPolicy: Local
  selector: {{- include "flowdedup.agentLabels" . | nindent 4 }}
  ports:
    - {name: otlp-grpc, port: 4317}
    - {name: otlp-http, port: 4318}
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-agent
  labels: {{- include "flowdedup.agentLabels" . | nindent 4 }}
spec:
  selector:
    matchLabels: {{- include "flowdedup.agentLabels" . | nindent 6 }}
  updateStrategy:
    {{- if $agent.spoolHostPath }}
    # Two agents cannot share a spool, so the old pod stops first.
    rollingUpdate: {maxUnavailable: 10%}
    {{- else }}
    rollingUpdate: {maxUnavailable: 0, maxSurge: 10%}
    {{- end }}
  template:
    metadata:
      labels: {{- include "flowdedup.agentLabels" . | nindent 8 }}
      annotations:
        checksum/config: {{ toJson $config | sha256sum | quote }}
        {{- with $agent.podAnnotations }}{{ toYaml . | nindent 8 }}{{ end }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 20
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      priorityClassName: {{ quote $agent.priorityClassName }}
      nodeSelector: {{ toJson $agent.nodeSelector }}
      tolerations: {{ toJson $agent.tolerations }}
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      containers:
        - name: agent
          image: {{ required "image is required" .Values.image | quote }}
          args: [agent, --config=/etc/flowdedup/config/agent.yaml]
          {{- if not $config.zone }}
          env:
            - name: FLOWDEDUP_AGENT_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          {{- end }}
          ports:
            - {name: otlp-grpc, containerPort: 4317}
            - {name: otlp-http, containerPort: 4318}
          readinessProbe:
            # With /readyz, an outage of the cluster would cut the pods off from the agent's retries and its spool.
            httpGet: {path: /healthz, port: otlp-http}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: otlp-http}
            timeoutSeconds: 5
            failureThreshold: 6
          {{- if not $agent.spoolHostPath }}
          lifecycle:
            # The pod leaves the Service first.
            preStop: {sleep: {seconds: 5}}
          {{- end }}
          resources: {{ toJson $agent.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/flowdedup/config, readOnly: true}
            {{- if not .Values.insecure }}
            - {name: credentials, mountPath: /etc/flowdedup/credentials, readOnly: true}
            {{- end }}
            {{- if $agent.spoolHostPath }}
            - {name: spool, mountPath: /var/lib/flowdedup/spool}
            {{- end }}
      volumes:
        - name: config
          configMap: {name: {{ .Release.Name }}-agent}
        {{- if not .Values.insecure }}
        - name: credentials
          secret:
            secretName: {{ required "agent.credentialsSecret is required unless insecure is true" $agent.credentialsSecret }}
        {{- end }}
        {{- if $agent.spoolHostPath }}
        # An emptyDir would lose acknowledged requests with its pod.
        - name: spool
          hostPath: {path: {{ quote $agent.spoolHostPath }}, type: Directory}
        {{- end }}
{{- end }}
