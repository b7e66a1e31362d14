# Scrapes one node, one signer and one gateway. List your addresses in their place, and remove the job
# of a program that you do not run.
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
  - job_name: keyturn-signer
    static_configs:
      # The address that you give to `keyturn signer --metrics`.
      - targets: ["127.0.0.1:7652"]
  - job_name: keyturn-gateway
    # For the balance and its alert, give the token of the gateway's `--read-token-file`:
    # authorization: {credentials_file: /etc/prometheus/keyturn-read-token}
    static_configs:
      - targets: ["127.0.0.1:7650"]
