# Example Prometheus alerts. The baton_roster and baton_record metrics come from
# record nodes, and the baton_relay metrics from relays. The rules expect scrape
# jobs named baton-record, baton-relay and baton-gateway.
groups:
  - name: baton-network
    rules:
      - alert: BatonDeliveriesLost
        expr: quantile(0.5, baton_roster_lost_deliveries) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} deliveries can't be read. Bring back the relays that have left, with their disks."
      - alert: BatonDeliveriesUnknown
        expr: quantile(0.5, baton_roster_unknown_deliveries) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Holders of {{ $value }} deliveries are silent, so they may be lost. See whether the relays are up and answer."
      - alert: BatonDeliveriesEndangered
        expr: quantile(0.5, baton_roster_endangered_deliveries) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "One more failure would make {{ $value }} deliveries unreadable. Add relays, also with an open port."
      - alert: BatonLotsEndangered
        expr: quantile(0.5, baton_roster_endangered_lots) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} lots have one copy or none, and repair is not catching up."
      - alert: BatonRepairBacklogGrows
        expr: >-
          quantile(0.5, baton_roster_backlog_lots) > 100
          and quantile(0.5, deriv(baton_roster_backlog_lots[30m])) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} lots are short of copies, and the number grows. Add relays or uplink."
      - alert: BatonRelaysVanished
        expr: quantile(0.5, baton_roster_relays) < 0.8 * quantile(0.5, baton_roster_relays offset 15m)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: More than a fifth of the relays left within 15 minutes. `baton network status` names the deliveries in danger, and says how much room is missing.
      - alert: BatonTooFewVolunteers
        expr: quantile(0.5, baton_roster_volunteers) < 4
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} volunteers have a relay up. A send needs three, and repair a fourth."
      - alert: BatonTooFewOpenPorts
        expr: quantile(0.5, baton_roster_open_volunteers) < 3
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} volunteers have a relay with an open port. A send needs three."
      - alert: BatonRelaysFull
        expr: quantile(0.5, baton_roster_volunteers_with_room) < 3
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} volunteers have a relay with free space. A send needs three."
      - alert: BatonRoomIsMissing
        expr: quantile(0.5, baton_roster_missing_bytes) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "The relays lack {{ $value | humanize }}B for all copies of what is promised. Add relays before more leave."
      - alert: BatonMoreThanRepairCanKeep
        expr: quantile(0.5, baton_record_promised_bytes) - quantile(0.5, baton_roster_limit_bytes) > 0.1 * quantile(0.5, baton_roster_limit_bytes)
        for: 4h
        labels: {severity: page}
        annotations:
          summary: "Deliveries take {{ $value | humanize }}B more than the relays can safely keep repaired, and sends wait. Add relays or uplink."
      - alert: BatonNoRoomToLoseAVolunteer
        expr: quantile(0.5, baton_roster_missing_without_largest_bytes) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The relays would lack {{ $value | humanize }}B for what is promised if the largest volunteer left. Add relays."
      - alert: BatonShortOfSpace
        expr: quantile(0.5, baton_record_promised_bytes) >= 0.85 * quantile(0.5, baton_roster_limit_bytes)
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: The network has promised nearly all that it can keep repaired. Add relays or uplink.
      - alert: BatonOffersWait
        expr: quantile(0.5, baton_record_waiting_offers) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: Senders have been waiting for room for an hour.
      - alert: BatonRecordNodeDown
        expr: up{job="baton-record"} == 0 or baton_record_ready == 0 or baton_healthy{job="baton-record"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The record node {{ $labels.instance }} does not answer, can't write, or is not reached by the others. `baton network status` says why."
      - alert: BatonNoQuorum
        expr: (sum(baton_record_ready unless baton_healthy == 0) or vector(0)) < (max(baton_record_quorum) or vector(1))
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Too few record nodes answer, so nobody can send or sign. Repair goes on.
  - name: baton-relay
    rules:
      - alert: BatonRelayDown
        expr: up{job="baton-relay"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The relay {{ $labels.instance }} does not run."
      - alert: BatonRelayUnreachable
        expr: baton_relay_reachable == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The record nodes don't list {{ $labels.instance }}. `baton doctor` says why."
      - alert: BatonRelayDisk
        expr: baton_relay_disk_ok == 0 or baton_relay_missing_lots > 0 or increase(baton_relay_lost_lots_total[1h]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full, missing, read-only or losing data."
      # A relay has no baton_relay metrics before its first shift, or between two.
      - alert: BatonRelayCannotBegin
        expr: baton_healthy{job="baton-relay"} == 0 unless baton_relay_disk_ok
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The relay {{ $labels.instance }} can't begin its work, as when its disk is missing. Its /healthz says why."
  - name: baton-gateways
    rules:
      - alert: BatonGatewayDown
        expr: up{job="baton-gateway"} == 0 or baton_healthy{job="baton-gateway"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The gateway {{ $labels.instance }} does not run, or can't serve relays. Its /healthz says why."
