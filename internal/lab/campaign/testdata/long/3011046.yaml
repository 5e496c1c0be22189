# A node that left a voided term kept that term's mark, and nobody sent it the true one again.
name: "campaign-3011046"
seed: 3011046
duration: 17.6043s
nodes: 7
radio: {max_links: 4, latency: 0s, jitter: 2ms, loss: 0.1, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 100, bytes: [1, 200]}
  - {at: 8.3264s, pps: 0, bytes: [1000, 1050]}
events:
  - {at: 1.9167s, do: corrupt, nodes: [1]}
  - {at: 3.2461s, do: promote}
  - {at: 3.2461s, do: partition, nodes: [0, 1, 2, 5, 6, 2]}
  - {at: 4.8503s, do: power_loss, nodes: [0]}
  - {at: 4.8503s, do: power_loss, nodes: [1]}
  - {at: 4.8503s, do: power_loss, nodes: [2]}
  - {at: 4.8503s, do: power_loss, nodes: [3]}
  - {at: 4.8503s, do: power_loss, nodes: [4]}
  - {at: 4.8503s, do: power_loss, nodes: [5]}
  - {at: 4.8503s, do: power_loss, nodes: [6]}
  - {at: 4.903s, do: restart, nodes: [2], disk: kept}
  - {at: 4.9738s, do: restart, nodes: [4], disk: kept}
  - {at: 5.038s, do: restart, nodes: [3], disk: kept}
  - {at: 5.06s, do: restart, nodes: [1], disk: kept}
  - {at: 5.1261s, do: restart, nodes: [6], disk: kept}
  - {at: 5.1807s, do: restart, nodes: [0], disk: kept}
  - {at: 5.1976s, do: restart, nodes: [5], disk: kept}
  - {at: 5.5138s, do: crash, nodes: [6]}
  - {at: 5.5148s, do: restart, nodes: [6], disk: kept}
  - {at: 7.4485s, do: restart, nodes: [1], disk: kept}
  - {at: 7.6289s, do: power_loss, nodes: [0]}
  - {at: 7.969s, do: restart, nodes: [0], disk: kept}
  - {at: 8.9367s, do: link, a: 1, b: 3, pps: 400, loss: 0}
  - {at: 9.3994s, do: link, a: 1, b: 3, pps: 213, loss: 0.1}
  - {at: 10.3625s, do: crash, nodes: [3]}
  - {at: 10.3635s, do: restart, nodes: [3], disk: kept}
  - {at: 10.3635s, do: crash, nodes: [3]}
  - {at: 10.3645s, do: restart, nodes: [3], disk: kept}
  - {at: 10.3645s, do: crash, nodes: [6]}
  - {at: 10.3655s, do: restart, nodes: [6], disk: kept}
  - {at: 10.3655s, do: crash, nodes: [6]}
  - {at: 10.3665s, do: restart, nodes: [6], disk: kept}
  - {at: 10.3675s, do: crash, nodes: [6]}
  - {at: 10.3685s, do: restart, nodes: [6], disk: kept}
  - {at: 10.3695s, do: crash, nodes: [2]}
  - {at: 10.3705s, do: heal}
  - {at: 16.3705s, do: promote}
links: [[4, 6, 200], [0, 4, 200], [0, 2, 200], [2, 5, 200], [1, 5, 200], [1, 3, 200]]
---
stand_in: true
faults:
- {at: 4.8936s, until: 10.3625s, do: noise, node: 0}
- {at: 7.0692s, until: 10.3625s, do: frozen_reader, node: 0}
- {at: 1.6955s, until: 3.4409s, do: one_way, node: 5, peer: 2}
- {at: 6.6158s, do: export, node: 0, stick: 1}
- {at: 10.3625s, do: import, node: 3, stick: 1}
- {at: 10.3635s, do: import, node: 3, stick: 1}
- {at: 8.0555s, do: export, node: 5, stick: 1}
- {at: 10.3645s, do: import, node: 6, stick: 1}
- {at: 10.3655s, do: import, node: 6, stick: 1}
- {at: 492.1ms, do: export, node: 3, stick: 1}
- {at: 5.5138s, do: import, node: 6, stick: 1}
- {at: 10.3675s, do: import, node: 6, stick: 1}
- {at: 3.2471s, do: usurp, node: 2}
- {at: 3.2461s, do: revoke, node: 2}
- {at: 10.3695s, do: revoke, node: 2}
