# Symbols that a fade held up were counted as a shortfall, so the plan kept falling and the queues grew.
name: "three-ways-lossy-1000-tide-fades"
seed: 1792387492
duration: 4m0s
nodes: 28
radio: {max_links: 4, latency: 10ms, jitter: 5ms, loss: 0.2, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 8.856781424060436, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 10, bytes: [1024, 1024]}
  - {at: 3.999s, pps: 20, bytes: [1024, 1024]}
  - {at: 6.391s, pps: 30, bytes: [1024, 1024]}
  - {at: 8.691s, pps: 40, bytes: [1024, 1024]}
  - {at: 11.017s, pps: 51, bytes: [1024, 1024]}
  - {at: 13.596s, pps: 61, bytes: [1024, 1024]}
  - {at: 16.11s, pps: 71, bytes: [1024, 1024]}
  - {at: 18.409s, pps: 81, bytes: [1024, 1024]}
  - {at: 21.713s, pps: 91, bytes: [1024, 1024]}
  - {at: 25.459s, pps: 101, bytes: [1024, 1024]}
  - {at: 28.604s, pps: 111, bytes: [1024, 1024]}
  - {at: 31.301s, pps: 121, bytes: [1024, 1024]}
  - {at: 35.041s, pps: 10, bytes: [1024, 1024]}
  - {at: 38.805s, pps: 20, bytes: [1024, 1024]}
  - {at: 42.795s, pps: 30, bytes: [1024, 1024]}
  - {at: 46.006s, pps: 40, bytes: [1024, 1024]}
  - {at: 49.217s, pps: 51, bytes: [1024, 1024]}
  - {at: 52.624s, pps: 61, bytes: [1024, 1024]}
  - {at: 56.474s, pps: 71, bytes: [1024, 1024]}
  - {at: 1m0.004s, pps: 81, bytes: [1024, 1024]}
  - {at: 1m2.109s, pps: 91, bytes: [1024, 1024]}
  - {at: 1m4.685s, pps: 101, bytes: [1024, 1024]}
  - {at: 1m7.489s, pps: 111, bytes: [1024, 1024]}
  - {at: 1m11.374s, pps: 121, bytes: [1024, 1024]}
  - {at: 1m14.473s, pps: 10, bytes: [1024, 1024]}
  - {at: 1m18.048s, pps: 20, bytes: [1024, 1024]}
  - {at: 1m20.826s, pps: 30, bytes: [1024, 1024]}
  - {at: 1m23.225s, pps: 40, bytes: [1024, 1024]}
  - {at: 1m27.102s, pps: 51, bytes: [1024, 1024]}
  - {at: 1m30.706s, pps: 61, bytes: [1024, 1024]}
  - {at: 1m33.972s, pps: 71, bytes: [1024, 1024]}
  - {at: 1m35.991s, pps: 81, bytes: [1024, 1024]}
  - {at: 1m38.017s, pps: 91, bytes: [1024, 1024]}
  - {at: 1m40.81s, pps: 101, bytes: [1024, 1024]}
  - {at: 1m44.311s, pps: 111, bytes: [1024, 1024]}
  - {at: 1m47.173s, pps: 121, bytes: [1024, 1024]}
  - {at: 1m50.501s, pps: 10, bytes: [1024, 1024]}
  - {at: 1m53.667s, pps: 20, bytes: [1024, 1024]}
  - {at: 1m56.339s, pps: 30, bytes: [1024, 1024]}
  - {at: 2m0.128s, pps: 40, bytes: [1024, 1024]}
  - {at: 2m3.846s, pps: 51, bytes: [1024, 1024]}
  - {at: 2m6.028s, pps: 61, bytes: [1024, 1024]}
  - {at: 2m9.806s, pps: 71, bytes: [1024, 1024]}
  - {at: 2m12.541s, pps: 81, bytes: [1024, 1024]}
  - {at: 2m16.124s, pps: 91, bytes: [1024, 1024]}
  - {at: 2m19.088s, pps: 101, bytes: [1024, 1024]}
  - {at: 2m22.853s, pps: 111, bytes: [1024, 1024]}
  - {at: 2m25.992s, pps: 121, bytes: [1024, 1024]}
  - {at: 2m28.938s, pps: 10, bytes: [1024, 1024]}
  - {at: 2m32.401s, pps: 20, bytes: [1024, 1024]}
  - {at: 2m35.55s, pps: 30, bytes: [1024, 1024]}
  - {at: 2m37.854s, pps: 40, bytes: [1024, 1024]}
  - {at: 2m41.007s, pps: 51, bytes: [1024, 1024]}
  - {at: 2m44.24s, pps: 61, bytes: [1024, 1024]}
  - {at: 2m46.95s, pps: 71, bytes: [1024, 1024]}
  - {at: 2m49.119s, pps: 81, bytes: [1024, 1024]}
  - {at: 2m51.689s, pps: 91, bytes: [1024, 1024]}
  - {at: 2m53.921s, pps: 101, bytes: [1024, 1024]}
  - {at: 2m57.65s, pps: 111, bytes: [1024, 1024]}
  - {at: 3m0.27s, pps: 121, bytes: [1024, 1024]}
  - {at: 3m4.028s, pps: 10, bytes: [1024, 1024]}
  - {at: 3m6.277s, pps: 20, bytes: [1024, 1024]}
  - {at: 3m9.168s, pps: 30, bytes: [1024, 1024]}
  - {at: 3m12.3s, pps: 40, bytes: [1024, 1024]}
  - {at: 3m14.775s, pps: 51, bytes: [1024, 1024]}
  - {at: 3m16.94s, pps: 61, bytes: [1024, 1024]}
  - {at: 3m20.919s, pps: 71, bytes: [1024, 1024]}
  - {at: 3m24.775s, pps: 81, bytes: [1024, 1024]}
  - {at: 3m28.772s, pps: 91, bytes: [1024, 1024]}
  - {at: 3m32.746s, pps: 101, bytes: [1024, 1024]}
  - {at: 3m34.9s, pps: 111, bytes: [1024, 1024]}
  - {at: 3m38.794s, pps: 121, bytes: [1024, 1024]}
  - {at: 3m41.182s, pps: 10, bytes: [1024, 1024]}
  - {at: 3m44.442s, pps: 20, bytes: [1024, 1024]}
  - {at: 3m46.573s, pps: 30, bytes: [1024, 1024]}
  - {at: 3m50.112s, pps: 40, bytes: [1024, 1024]}
  - {at: 3m53.319s, pps: 51, bytes: [1024, 1024]}
  - {at: 3m56.997s, pps: 61, bytes: [1024, 1024]}
  - {at: 3m59.898s, pps: 71, bytes: [1024, 1024]}
events:
links: [[0, 2, 98], [2, 3, 98], [3, 1, 98], [0, 4, 63], [4, 5, 63], [5, 6, 63], [6, 7, 63], [7, 8, 63], [8, 9, 63], [9, 10, 63], [10, 11, 63], [11, 1, 63], [0, 12, 155], [12, 13, 155], [13, 14, 155], [14, 15, 155], [15, 16, 155], [16, 17, 155], [17, 18, 155], [18, 19, 155], [19, 20, 155], [20, 21, 155], [21, 22, 155], [22, 23, 155], [23, 24, 155], [24, 25, 155], [25, 26, 155], [26, 27, 155], [27, 1, 155]]
---
stand_in: true
