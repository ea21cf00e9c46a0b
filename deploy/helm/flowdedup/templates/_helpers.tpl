{{- define "flowdedup.labels" -}}
app.kubernetes.io/name: flowdedup
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* The domain in which each pod has a stable name. */}}
{{- define "flowdedup.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "flowdedup.probeScheme" -}}
{{ ternary "HTTP" "HTTPS" .Values.insecure }}
{{- end }}

{{/* The name differs from that of the nodes, so that their Services and disruption budget select no agent. */}}
{{- define "flowdedup.agentLabels" -}}
app.kubernetes.io/name: flowdedup-agent
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}
