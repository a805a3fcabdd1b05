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
        # The histogram has only the waits that have ended.
        expr: |
          histogram_quantile(0.99, sum by (le) (rate(playhead_wait_seconds_bucket[5m]))) > 4
          or max(playhead_longest_wait_seconds) > 4
        for: 2m
        annotations:
          summary: "Viewers wait {{ $value | humanizeDuration }} for a first segment"
          description: If playhead_swarm_throughput_ratio_min is below 2 the swarm is the limit; otherwise see the operator page.

      - alert: PlayheadStrayEncoders
        # A playhead needs one run, or two during a switch. Each further host of a split run counts it as active too.
        expr: sum(playhead_active_runs) - sum(playhead_planned_run_parts) > 2 * sum(playhead_planned_playheads)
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

      - alert: PlayheadEtcdUnavailable
        expr: count(playhead_cluster_etcd_connected == 0) > 0
        for: 1m
        annotations:
          summary: "{{ $value }} hosts cannot use etcd"
          description: Playback continues, but films cannot be added and hosts cannot join. `playhead status` names the cause.

      - alert: PlayheadHostLost
        expr: max(playhead_cluster_lost_hosts) > 0
        for: 1m
        annotations:
          summary: "{{ $value }} hosts left the fleet without being retired"
          description: Start them again, or run `playhead status --forget HOST:PORT` for one that will not return.

      - alert: PlayheadHostUnreachable
        # A host that runs alone has no other host to report its loss.
        expr: max(playhead_cluster_suspected_hosts) > 0 or absent(playhead_cluster_hosts)
        for: 1m
        annotations:
          summary: A registered host does not answer the others, or no host answers Prometheus
          description: "`playhead status` names the host and the cause, such as a different secret."

      - alert: PlayheadDiskFailing
        expr: playhead_store_failing == 1
        annotations:
          summary: "The disk of {{ $labels.instance }} returns errors"
          description: Its work moves to other hosts. Replace the disk.

      - alert: PlayheadDiskFull
        expr: playhead_store_full == 1
        for: 1m
        annotations:
          summary: "No segment fits on {{ $labels.instance }}, even after eviction"
          description: Free space on the file system of data_dir, or raise store.quota_bytes.

      - alert: PlayheadHostSick
        expr: playhead_host_sick == 1
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} cannot encode"
          description: Its runs move to other hosts. `playhead status` names the cause.

      - alert: PlayheadHostSlow
        expr: playhead_host_slow == 1
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} is much slower than its peers: {{ $labels.resource }}"
          description: Its work moves to other hosts. `playhead status` gives the latencies.

      - alert: PlayheadSwarmDead
        expr: sum(playhead_swarm_unavailable_films) > 0
        for: 2m
        annotations:
          summary: "The swarms of {{ $value }} films supply none of the needed bytes"
          description: "`playhead status` names the films. Seed them, or add their torrents again with a working tracker."

      - alert: PlayheadFilmIncomplete
        expr: sum(playhead_library_films{state="incomplete"}) > 0
        for: 2m
        annotations:
          summary: "No reachable host has some of the bytes of {{ $value }} kept films"
          description: "`playhead status` names the films. Bring their hosts back, or seed their torrents."

      - alert: PlayheadFilmAtRisk
        # A restart leaves films with too few copies until it ends, and a lost host until the repair does.
        expr: sum(playhead_library_films_at_risk) - sum(playhead_library_films{state="incomplete"}) > 0
        for: 10m
        annotations:
          summary: "{{ $value }} films have too few copies, do not fit, or do not download"
          description: "`playhead status` names the films and the cause. Add disk space, or `playhead release` other films."

      - alert: PlayheadPreparationStalled
        expr: sum(playhead_stalled_preparations) > 0
        for: 10m
        annotations:
          summary: "{{ $value }} preparations save no segments"
          description: "`playhead status` names the films and the cause."

      - alert: PlayheadLinkShared
        expr: sum(playhead_shared_links) > 0
        for: 5m
        annotations:
          summary: "{{ $value }} links are used from many addresses"
          description: "`playhead viewers` lists them first, and `playhead revoke` ends one."

      - alert: PlayheadStarvedWaits
        expr: increase(playhead_starved_waits_total[10m]) > 0
        annotations:
          summary: "A viewer waited while an encoder of {{ $labels.instance }} was not computing"
          description: This is a bug. Report the events named wait_starved in the host's log.

      - alert: PlayheadStalls
        expr: sum(rate(playhead_stalled_seconds_total[5m])) / sum(rate(playhead_played_seconds_total[5m])) > 0.01
        for: 5m
        annotations:
          summary: "Viewers stall for {{ $value | humanizePercentage }} of the time that they play"
          description: The operator page lists the films whose viewers wait, with the cause.

      - alert: PlayheadDefects
        expr: increase(playhead_defects_total[1h]) > 0
        annotations:
          summary: "{{ $labels.instance }} has detected a bug in itself"
          description: Report the events named defect in its log.
