global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  # alerts.yml selects this job name. Add "scheme: https" if the nodes serve HTTPS.
  - job_name: bucketchain
    static_configs:
      - targets: ["127.0.0.1:7480", "127.0.0.1:7490"] # a node, and audit --follow
