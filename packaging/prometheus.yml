global:
  scrape_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: playhead
    authorization:
      # The output of `playhead token --role admin --lifetime-s 31536000`.
      credentials_file: playhead-token
    file_sd_configs:
      # For example [{"targets": ["host-1.example.org:8080", "host-2.example.org:8080"]}].
      - files: [playhead-hosts.json]
