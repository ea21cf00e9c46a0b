{{- $seeds := list }}
{{- /* `flowdedup init` asks every seed, so it finds a cluster on any volume of an earlier installation. */}}
{{- range until (int .Values.replicas) }}
{{- $seeds = append $seeds (printf "%s-%d.%s:4383" $.Release.Name . (include "flowdedup.domain" $)) }}
{{- end }}
{{- $config := dict "seeds" $seeds "data-dir" "/var/lib/flowdedup/data" "expected-nodes" .Values.replicas }}
{{- $config = merge $config (dict "otlp-grpc" ":4317" "otlp-http" ":4318" "api" ":4380" "peer" ":4383") }}
{{- if .Values.insecure }}
{{- $_ := set $config "insecure" true }}
{{- else }}
{{- $_ := set $config "credentials" "/etc/flowdedup/credentials" }}
{{- end }}
{{- with .Values.archive.url }}
{{- if not (hasPrefix "s3://" .) }}{{ fail "archive.url must start with s3://, because the pods share no directory" }}{{ end }}
{{- $config = merge $config (dict "archive-url" . "archive-retention" $.Values.archive.retention) }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "flowdedup.labels" . | nindent 4 }}
data:
  config.yaml: | {{- mergeOverwrite $config .Values.config | toYaml | nindent 4 }}
