groups:
  - name: playhead
    rules:
      - alert: PlayheadDithering
        expr: |
          sum by (instance) (increase(playhead_encoder_jobs_total{outcome="cancelled"}[5m])) > 30
          unless
          sum by (instance) (increase(playhead_encoder_jobs_total{outcome="saved"}[5m]))
            > sum by (instance) (increase(playhead_encoder_jobs_total{outcome="cancelled"}[5m]))
        for: 2m
        annotations:
          summary: "The encoders of {{ $labels.instance }} abandon more segments than they save"
          description: The placement_changed events in the film owner's log name the cause and the viewer.

      - alert: PlayheadSeekStorm
        expr: histogram_quantile(0.99, sum by (le) (rate(playhead_wait_seconds_bucket[5m]))) > 4
        for: 2m
        annotations:
          summary: "The p99 wait for a first segment is {{ $value | humanizeDuration }}"
          description: If playhead_swarm_throughput_ratio_min is below 2 the swarm is the limit; otherwise see the operator page.

      - alert: PlayheadStrayEncoders
        # A playhead needs one run, or two during a switch.
        expr: sum(playhead_active_runs) > 2 * sum(playhead_planned_playheads)
        for: 2m
        annotations:
          summary: Encoders work on renditions that no viewer has stated
          description: GET /v1/placement on each host lists its runs.

      - alert: PlayheadOverCapacity
        expr: sum(rate(playhead_refusals_total{code=~"over_capacity|disk_full"}[5m])) > 1
        for: 5m
        annotations:
          summary: Viewers are refused for lack of encoders or disk space
          description: Add hosts, or encode popular films in advance with `playhead prepare`.
