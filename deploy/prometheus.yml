# Scrapes one node and one gateway at their default addresses. List yours in their place.
# A signer has no port for metrics: its node reports on it.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: keyturn
    static_configs:
      # A node's `admin` address if it has one, and else its `api`.
      - targets: ["127.0.0.1:7601"]
  - job_name: keyturn-gateway
    static_configs:
      - targets: ["127.0.0.1:7650"]
