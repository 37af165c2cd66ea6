# Example Prometheus rules for one cluster whose stations are all scraped by the job "oddspan", as in
# prometheus.yml. The durations suit rounds of 30 s. After a change: promtool test rules alerts.test.yml
groups:
  - name: oddspan
    rules:
      # A station that is cut off goes on reporting the last round and the alarms that it knows of, which
      # would hide trouble or keep an alert firing. Stations are scraped at different moments, hence the slack.
      - record: oddspan:current
        expr: oddspan_last_saved_round >= scalar(max(oddspan_last_saved_round)) - 2

      - alert: OddspanNewAlarms
        expr: max(oddspan_alarms{state="new"} and on (instance) oddspan:current) > 0
        labels: {severity: page}
        annotations:
          summary: "Alarms waiting to be acknowledged: {{ $value }}"

      - alert: OddspanNoRounds
        expr: max(changes(oddspan_last_saved_round[3m])) == 0 or absent(oddspan_last_saved_round)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Rounds are not being saved

      # A station that the feed cannot reach says so too, while the others save its rounds.
      - alert: OddspanNoFedRounds
        expr: min(oddspan_feed_stalled) == 1
        for: 4m
        labels: {severity: page}
        annotations:
          summary: The fed channels beside the mesh get no rounds; see /api/status

      - alert: OddspanAlarmsUnknown
        expr: absent(oddspan_alarms and on (instance) oddspan:current)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: No station can say which alarms are active

      # The stations' logs grow alike, so their disks would all fill together.
      - alert: OddspanDiskLow
        expr: oddspan_disk_low == 1
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within weeks; see its /api/status"

      # A stall of the other parts has an alert of its own.
      - alert: OddspanLogDamaged
        expr: oddspan_stalled{part="log"} == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has a damaged log or a failing disk; see its /api/status"

      # Such a station gives up the lead. A rebuild usually takes seconds.
      - alert: OddspanStationLacksAlarms
        expr: oddspan_serving == 1 unless on (instance) oddspan_alarms
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot work out the alarms; see its log"

      # The second half counts the rounds that are saved all at once after an outage, which no scrape sees.
      - alert: OddspanRoundsNotExact
        expr: >-
          avg_over_time(
            max(oddspan_round_status{status=~"incomplete|refused"} and on (instance) oddspan:current)[15m:30s]
          ) > 0.2
          or (max(oddspan_inexact_rounds_total) - max(max_over_time(oddspan_inexact_rounds_total[1d] offset 15m)))
          / (max(oddspan_last_saved_round) - max(max_over_time(oddspan_last_saved_round[1d] offset 15m)) > 0) > 0.2
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of recent rounds were incomplete or refused"

      - alert: OddspanStationDown
        expr: up{job="oddspan"} == 0 or oddspan_serving == 0 or oddspan_saving == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down, cut off or catching up; see its /api/status"

      - alert: OddspanLowCoverage
        expr: >-
          min((oddspan_round_sensors{coverage="unreached"} - on (instance) oddspan_excused_sensors
          or on (instance) oddspan_round_sensors{coverage="unreached"}) and on (instance) oddspan:current)
          / max(oddspan_sensors) > 0.01
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the sensors are unreached, besides those out of service"

      # A receiver can ask for a pause of an hour, in which nothing is tried and so nothing fails.
      - alert: OddspanWebhookFailing
        expr: >-
          (
            sum(increase(oddspan_webhook_failures_total[5m])) > 0
            or sum(oddspan_stalled{part="webhook"} and on (instance) oddspan_leader == 1) > 0
          )
          and sum(increase(oddspan_webhook_deliveries_total[5m])) == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The webhook is not accepting changes of alarms

      # A station's path may be broken though Prometheus's works, as with a wrong password. Any other station
      # stands in for it, so only the failure of all is urgent.
      - alert: OddspanAlertmanagerFailing
        expr: max by (alertmanager) (oddspan_alertmanager_up) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "No station can send alarms to {{ $labels.alertmanager }}; see /api/status"

      - alert: OddspanAlertmanagerUnreached
        expr: oddspan_alertmanager_up == 0 and on (alertmanager) oddspan_alertmanager_up == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot send alarms to {{ $labels.alertmanager }}"

      - alert: OddspanRadioOverBudget
        expr: max(oddspan_share_of_raw_ratio and on (instance) oddspan:current) > 0.2
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The mesh sends {{ $value | humanizePercentage }} of raw collection's bytes"

      - alert: OddspanShortBatteryLife
        expr: max(oddspan_life_too_short and on (instance) oddspan:current) == 1
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: The worst-off sensor's battery will not last three years
