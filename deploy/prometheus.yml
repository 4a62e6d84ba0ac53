# A Prometheus configuration for one cluster.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: raftvec
    scheme: https
    tls_config:
      ca_file: raftvec/ca.pem
    authorization:
      credentials_file: raftvec/api-key
    static_configs:
      - targets: ["n1.example:6333", "n2.example:6333", "n3.example:6333"]
