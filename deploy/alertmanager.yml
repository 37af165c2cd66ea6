# An example for Alertmanager: damage wakes someone, and the rest is mailed. Check it with: amtool check-config
global:
  smtp_smarthost: mail.example.org:587
  smtp_from: alertmanager@example.org

route:
  receiver: mail
  group_by: [alertname, site, kind, channel]
  group_wait: 10s
  group_interval: 1m
  repeat_interval: 1h
  routes:
    - matchers: ['alertname = "OddspanAlarm"', 'kind =~ "outlier|limit|drift"']
      receiver: pager
    - matchers: ['alertname =~ "OddspanNotSaving|OddspanDiskFilling"']
      receiver: pager
    - matchers: ['severity = "page"']    # the rules of alerts.yml
      receiver: pager

receivers:
  - name: mail
    email_configs: [{to: bridge-engineers@example.org}]
  - name: pager
    webhook_configs: [{url: "https://pager.example.org/alerts"}]
