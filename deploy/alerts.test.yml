# promtool test rules alerts.test.yml
# Each case lists every alert that is firing.
rule_files: [alerts.yml]

tests:
  - name: a healthy cluster with one refused round, one failed delivery and planned works is quiet
    interval: 1m
    input_series:
      - {series: 'up{job="oddspan", instance="a"}', values: 1x400}
      - {series: 'oddspan_serving{instance="a"}', values: 1x400}
      - {series: 'oddspan_saving{instance="a"}', values: 1x10 0 1x400}
      - {series: 'oddspan_last_saved_round{instance="a"}', values: 0+2x400}
      - {series: 'oddspan_alarms{instance="a", state="new"}', values: 0x400}
      - {series: 'oddspan_alarms{instance="a", state="standing"}', values: 3x400}
      - {series: 'oddspan_round_status{instance="a", status="refused"}', values: 0x10 1 0x400}
      - {series: 'oddspan_sensors{instance="a"}', values: 6000x400}
      - {series: 'oddspan_round_sensors{instance="a", coverage="unreached"}', values: 6x10 6000 6x100 306x300}
      - {series: 'oddspan_excused_sensors{instance="a"}', values: 0x112 300x300}
      - {series: 'oddspan_webhook_failures_total{instance="a"}', values: 0x10 1x400}
      - {series: 'oddspan_webhook_deliveries_total{instance="a"}', values: 0x11 1x400}
      - {series: 'oddspan_share_of_raw_ratio{instance="a"}', values: 0.08x400}
      - {series: 'oddspan_life_too_short{instance="a"}', values: 0x400}
    promql_expr_test:
      - {expr: 'last_over_time(ALERTS{alertstate="firing"}[400m])', eval_time: 400m, exp_samples: []}

  - name: a station that was cut off in good times hides no trouble
    interval: 1m
    input_series:
      - {series: 'oddspan_last_saved_round{instance="a"}', values: 0+2x400}
      - {series: 'oddspan_last_saved_round{instance="c"}', values: 0x400}
      - {series: 'oddspan_serving{instance="a"}', values: 1x400}
      - {series: 'oddspan_saving{instance="c"}', values: 0x400}
      - {series: 'oddspan_alarms{instance="c", state="new"}', values: 0x400}
      - {series: 'oddspan_sensors{instance="a"}', values: 6000x400}
      - {series: 'oddspan_round_sensors{instance="a", coverage="unreached"}', values: 3000x400}
      - {series: 'oddspan_round_sensors{instance="c", coverage="unreached"}', values: 0x400}
      - {series: 'oddspan_round_status{instance="a", status="incomplete"}', values: 1x400}
      - {series: 'oddspan_share_of_raw_ratio{instance="a"}', values: 0.3x400}
      - {series: 'oddspan_life_too_short{instance="a"}', values: 1x400}
    promql_expr_test:
      - expr: &firing count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 400m
        exp_samples:
          - {labels: '{alertname="OddspanStationDown", instance="c"}', value: 1}
          - {labels: '{alertname="OddspanStationLacksAlarms", instance="a"}', value: 1}
          - {labels: '{alertname="OddspanAlarmsUnknown"}', value: 1}
          - {labels: '{alertname="OddspanLowCoverage"}', value: 1}
          - {labels: '{alertname="OddspanRoundsNotExact"}', value: 1}
          - {labels: '{alertname="OddspanRadioOverBudget"}', value: 1}
          - {labels: '{alertname="OddspanShortBatteryLife"}', value: 1}

  - name: a station that was cut off in bad times keeps no alert firing but its own
    interval: 1m
    input_series:
      - {series: 'oddspan_last_saved_round{instance="a"}', values: 0+2x400}
      - {series: 'oddspan_last_saved_round{instance="c"}', values: 0x400}
      - {series: 'oddspan_saving{instance="c"}', values: 0x400}
      - {series: 'oddspan_alarms{instance="a", state="new"}', values: 0x400}
      - {series: 'oddspan_alarms{instance="c", state="new"}', values: 2x400}
      - {series: 'oddspan_round_status{instance="a", status="refused"}', values: 0x400}
      - {series: 'oddspan_round_status{instance="c", status="refused"}', values: 1x400}
      - {series: 'oddspan_share_of_raw_ratio{instance="c"}', values: 0.3x400}
      - {series: 'oddspan_life_too_short{instance="c"}', values: 1x400}
    promql_expr_test:
      - expr: *firing
        eval_time: 400m
        exp_samples:
          - {labels: '{alertname="OddspanStationDown", instance="c"}', value: 1}

  - name: new alarms and a failing webhook still page when saving has stopped
    interval: 1m
    input_series:
      - {series: 'oddspan_last_saved_round{instance="a"}', values: 7x20}
      - {series: 'oddspan_alarms{instance="a", state="new"}', values: 2x20}
      - {series: 'oddspan_webhook_failures_total{instance="a"}', values: 0+2x20}
      - {series: 'oddspan_webhook_deliveries_total{instance="a"}', values: 5x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="OddspanNoRounds"}', value: 1}
          - {labels: '{alertname="OddspanNewAlarms"}', value: 1}
          - {labels: '{alertname="OddspanWebhookFailing"}', value: 1}

  - name: a feed beside a mesh pages only once no station has its rounds
    interval: 1m
    input_series:
      - {series: 'oddspan_last_saved_round{instance="a"}', values: 0+2x40}
      - {series: 'oddspan_alarms{instance="a", state="new"}', values: 0x40}
      - {series: 'oddspan_feed_stalled{instance="a"}', values: 0x20 1x19}
      - {series: 'oddspan_feed_stalled{instance="c"}', values: 1x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="OddspanNoFedRounds"}', value: 1}

  - name: a receiver that asks for a long pause pages, and a former leader's stall does not
    interval: 1m
    input_series:
      - {series: 'oddspan_last_saved_round{instance="a"}', values: 0+2x40}
      - {series: 'oddspan_alarms{instance="a", state="new"}', values: 0x40}
      - {series: 'oddspan_webhook_failures_total{instance="a"}', values: 0 1x39}
      - {series: 'oddspan_webhook_deliveries_total{instance="a"}', values: 5x40}
      - {series: 'oddspan_stalled{instance="a", part="webhook"}', values: 0 1x39}
      - {series: 'oddspan_leader{instance="a"}', values: 1x20 0x19}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="OddspanWebhookFailing"}', value: 1}
      - expr: *firing
        eval_time: 30m

  - name: refusals that are saved all at once, when the stations are back, page for a while
    interval: 1m
    input_series:
      - {series: 'oddspan_last_saved_round{instance="a"}', values: 0+2x19 _x20 80+2x40}
      - {series: 'oddspan_inexact_rounds_total{instance="a"}', values: 0x19 _x20 40x40}
      - {series: 'oddspan_round_status{instance="a", status="refused"}', values: 0x19 _x20 0x40}
      - {series: 'oddspan_alarms{instance="a", state="new"}', values: 0x80}
    promql_expr_test:
      - expr: *firing
        eval_time: 47m
        exp_samples:
          - {labels: '{alertname="OddspanRoundsNotExact"}', value: 1}
      - expr: *firing
        eval_time: 60m

  - name: damage that is mended at once is quiet, and damage that stays is not
    interval: 1m
    input_series:
      - {series: 'oddspan_last_saved_round{instance="a"}', values: 0+2x20}
      - {series: 'oddspan_alarms{instance="a", state="new"}', values: 0x20}
      - {series: 'oddspan_stalled{instance="a", part="log"}', values: 0x8 1 1 0x10}
      - {series: 'oddspan_stalled{instance="b", part="log"}', values: 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="OddspanLogDamaged", instance="b"}', value: 1}

  - name: an Alertmanager that one station cannot reach is a ticket, and one that none can reach pages
    interval: 1m
    input_series:
      - {series: 'oddspan_last_saved_round{instance="a"}', values: 0+2x30}
      - {series: 'oddspan_alarms{instance="a", state="new"}', values: 0x30}
      - {series: 'oddspan_alertmanager_up{instance="a", alertmanager="m"}', values: 0x30}
      - {series: 'oddspan_alertmanager_up{instance="b", alertmanager="m"}', values: 1x20 0x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 18m
        exp_samples:
          - {labels: '{alertname="OddspanAlertmanagerUnreached", instance="a"}', value: 1}
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="OddspanAlertmanagerFailing"}', value: 1}

  - name: a disk that will be full within weeks pages
    interval: 1m
    input_series:
      - {series: 'oddspan_last_saved_round{instance="a"}', values: 0+2x30}
      - {series: 'oddspan_alarms{instance="a", state="new"}', values: 0x30}
      - {series: 'oddspan_disk_low{instance="a"}', values: 1x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="OddspanDiskLow", instance="a"}', value: 1}

  - name: no station answers
    interval: 1m
    input_series:
      - {series: 'up{job="oddspan", instance="a"}', values: 0x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="OddspanStationDown", instance="a"}', value: 1}
          - {labels: '{alertname="OddspanNoRounds"}', value: 1}
          - {labels: '{alertname="OddspanAlarmsUnknown"}', value: 1}
