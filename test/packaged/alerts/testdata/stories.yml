# Run by alerts_test.go, or alone: promtool test rules test/packaged/alerts/testdata/stories.yml
rule_files: [../../../../packaging/alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy site, with a photo waiting, a tablet away for a moment and a small full tablet
    interval: 1m
    input_series:
      - {series: 'up{job="tidecast",instance="post"}', values: 1x60}
      - {series: 'tidecast_accepting{instance="post"}', values: 1x60}
      - {series: 'tidecast_node_info{instance="post",site="a",role="post",state="accepting"}', values: 1x60}
      - {series: 'tidecast_tablets{instance="post",state="current"}', values: 31x60}
      - {series: 'tidecast_tablets{instance="post",state="silent"}', values: 0x9 1x2 0x40}
      - {series: 'tidecast_tablets{instance="post",state="revoked"}', values: 20x60}
      - {series: 'tidecast_post_wait_seconds{instance="post"}', values: 0 12 0 45 0x50}
      - {series: 'tidecast_disk_free_bytes{instance="post"}', values: 100000000000-20000000x60}
      - {series: 'tidecast_disk_free_bytes{instance="boat"}', values: 5000000x60}
      - {series: 'tidecast_node_info{instance="boat",site="a",role="tablet",state="following"}', values: 1x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples: []

  - name: 11 of 31 tablets dead, a disk nearly full and a long queue
    interval: 1m
    input_series:
      - {series: 'up{job="tidecast",instance="post"}', values: 1x60}
      - {series: 'tidecast_accepting{instance="post"}', values: 1x60}
      - {series: 'tidecast_node_info{instance="post",site="a",role="post",state="accepting"}', values: 1x60}
      - {series: 'tidecast_tablets{instance="post",state="current"}', values: 20x60}
      - {series: 'tidecast_tablets{instance="post",state="silent"}', values: 11x60}
      - {series: 'tidecast_post_wait_seconds{instance="post"}', values: 140x60}
      - {series: 'tidecast_disk_free_bytes{instance="post"}', values: 100000000x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="TidecastTabletsAreSilent"}', value: 1}
          - {labels: '{alertname="TidecastManyTabletsAreMissing"}', value: 1}
          - {labels: '{alertname="TidecastUpdatesAreWaiting"}', value: 1}
          - {labels: '{alertname="TidecastDiskIsFilling"}', value: 1}

  - name: an SOS that is marked at once, and one that nobody marks
    interval: 1m
    input_series:
      - {series: 'tidecast_accepting{instance="post"}', values: 1x60}
      - {series: 'tidecast_unseen_call_info{instance="post"}', values: 0x60}
      - {series: 'tidecast_unseen_call_info{instance="post",crew="Boat 2",name="a"}', values: _ _ 1 stale}
      - {series: 'tidecast_unseen_call_info{instance="post",crew="Boat 7",name="b"}', values: _ _ 1x50}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="TidecastCallIsUnseen"}', value: 1}

  - name: a list of calls that is in doubt for a minute, and one that stays so
    interval: 1m
    input_series:
      - {series: 'tidecast_accepting{instance="post"}', values: 1x60}
      - {series: 'tidecast_calls_in_doubt{instance="post"}', values: 1 1 0x60}
      - {series: 'tidecast_calls_in_doubt{instance="spare"}', values: 1x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="TidecastCallsAreInDoubt"}', value: 1}

  - name: a disk that will be full in five hours
    interval: 1m
    input_series:
      - {series: 'up{job="tidecast",instance="post"}', values: 1x60}
      - {series: 'tidecast_accepting{instance="post"}', values: 1x60}
      - {series: 'tidecast_node_info{instance="post",site="a",role="post",state="accepting"}', values: 1x60}
      - {series: 'tidecast_disk_free_bytes{instance="post"}', values: 6000000000-20000000x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TidecastDiskIsFilling"}', value: 1}

  - name: the post dies, and a spare is promoted at 10m
    interval: 1m
    input_series:
      - {series: 'up{job="tidecast",instance="post"}', values: 1 0x60}
      - {series: 'tidecast_accepting{instance="post"}', values: 1 stale}
      - {series: 'tidecast_accepting{instance="spare"}', values: 0x9 1x50}
      - {series: 'tidecast_stale_seconds{instance="spare"}', values: 0+60x9 0x50}
      - {series: 'tidecast_node_info{instance="spare",site="a",role="spare",state="following"}', values: 1x9 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="TidecastNodeDown"}', value: 1}
          - {labels: '{alertname="TidecastNoPostIsAccepting"}', value: 1}
          - {labels: '{alertname="TidecastNodeIsStale"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="TidecastNodeDown"}', value: 1}

  - name: the post is silent for five minutes, and then a spare takes over
    interval: 1m
    input_series:
      - {series: 'tidecast_accepting{instance="spare"}', values: 0x5 1x50}
      - {series: 'tidecast_stale_seconds{instance="spare"}', values: 0+60x5 0x50}
      - {series: 'tidecast_node_info{instance="spare",site="a",role="spare",state="following"}', values: 1x5 stale}
      - {series: 'tidecast_post_contact{instance="spare",contact="silent"}', values: 1x5 0x50}
      - {series: 'tidecast_post_contact{instance="spare",contact="cut off"}', values: 0x55}
      - {series: 'tidecast_post_info{instance="spare",post="post"}', values: 1x5 stale}
      - {series: 'tidecast_post_changed_seconds{instance="spare",post="Shelter 1"}', values: _x6 0+60x50}
    promql_expr_test:
      - expr: count by (alertname, post) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TidecastNoPostIsAccepting"}', value: 1}
          - {labels: '{alertname="TidecastPostIsSilent",post="post"}', value: 1}
      - expr: count by (alertname, post) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="TidecastPostHasChanged",post="Shelter 1"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples: []

  - name: a spare is cut off from a working post
    interval: 1m
    input_series:
      - {series: 'tidecast_accepting{instance="post"}', values: 1x10}
      - {series: 'tidecast_post_changed_seconds{instance="post",post="post"}', values: Inf Inf Inf}
      - {series: 'tidecast_post_contact{instance="spare",contact="silent"}', values: 0x10}
      - {series: 'tidecast_post_contact{instance="spare",contact="cut off"}', values: 1x10}
      - {series: 'tidecast_post_info{instance="spare",post="post"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="TidecastNodeIsCutOff"}', value: 1}

  - name: two posts
    interval: 1m
    input_series:
      - {series: 'up{job="tidecast",instance="post"}', values: 1x60}
      - {series: 'tidecast_accepting{instance="post"}', values: 1x60}
      - {series: 'tidecast_node_info{instance="post",site="a",role="post",state="accepting"}', values: 1x60}
      - {series: 'tidecast_node_info{instance="spare",site="a",role="post",state="accepting"}', values: 1x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="TidecastTwoPosts"}', value: 1}

  - name: lesser faults that last
    interval: 1m
    input_series:
      - {series: 'up{job="tidecast",instance="post"}', values: 1x60}
      - {series: 'tidecast_accepting{instance="post"}', values: 1x60}
      - {series: 'tidecast_node_info{instance="post",site="a",role="post",state="accepting"}', values: 1x60}
      - {series: 'tidecast_tablets{instance="post",state="current"}', values: 28x60}
      - {series: 'tidecast_tablets{instance="post",state="unheard"}', values: 1x60}
      - {series: 'tidecast_tablets{instance="post",state="behind"}', values: 1x60}
      - {series: 'tidecast_tablets{instance="post",state="trouble"}', values: 1x60}
      - {series: 'tidecast_disk_trouble{instance="post"}', values: 1x60}
      - {series: 'tidecast_site_warnings{instance="post"}', values: 1x60}
      - {series: 'tidecast_warnings{instance="post"}', values: 1x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="TidecastTabletsAreUnheard"}', value: 1}
          - {labels: '{alertname="TidecastTabletsAreBehind"}', value: 1}
          - {labels: '{alertname="TidecastTabletsAreInTrouble"}', value: 1}
          - {labels: '{alertname="TidecastDiskIsFailing"}', value: 1}
          - {labels: '{alertname="TidecastHasWarnings"}', value: 1}

  - name: a spare waits for the post and its panel
    interval: 1m
    input_series:
      - {series: 'tidecast_awaited_info{instance="spare",members="Boat 1, post"}', values: 1x5}
    alert_rule_test:
      - eval_time: 1m
        alertname: TidecastWaitsForMembers
        exp_alerts:
          - exp_labels: {severity: critical, instance: spare, members: "Boat 1, post"}
            exp_annotations:
              summary: "spare takes no updates, and waits for Boat 1, post, or for tidecast promote. If another post is still accepting, promoting gives one number to two updates."
