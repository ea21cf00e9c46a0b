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
