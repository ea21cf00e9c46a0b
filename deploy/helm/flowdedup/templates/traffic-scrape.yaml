{{- if .Values.trafficScrape.enabled }}
{{- range $path, $interval := dict "traffic" "15s" "changes" "30s" }}
---
# Every node answers for the whole cluster, so the only target is the Service.
apiVersion: monitoring.coreos.com/v1alpha1
kind: ScrapeConfig
metadata:
  name: {{ $.Release.Name }}-{{ $path }}
  labels: {{- include "flowdedup.labels" $ | nindent 4 }}
    {{- with $.Values.trafficScrape.labels }}{{ toYaml . | nindent 4 }}{{ end }}
spec:
  metricsPath: /metrics/{{ $path }}
  scrapeInterval: {{ $interval }}
  scrapeTimeout: {{ $interval }}
  staticConfigs:
    - targets: ["{{ $.Release.Name }}.{{ $.Release.Namespace }}.svc:4380"]
  {{- if not $.Values.insecure }}
  {{- $secret := required "trafficScrape.credentialsSecret is required" $.Values.trafficScrape.credentialsSecret }}
  scheme: HTTPS
  tlsConfig:
    ca: {secret: {name: {{ $secret | quote }}, key: ca.crt}}
  authorization:
    credentials: {name: {{ $secret | quote }}, key: token}
  {{- end }}
{{- end }}
{{- end }}
