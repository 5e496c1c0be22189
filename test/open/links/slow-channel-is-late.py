"""Nine nodes share a channel of 1 Mbit/s, and the tablets are over 5 s behind."""
from simulated import judge

judge(f"{{seed: 1, duration: 100s, nodes: 9, positions: {[[metres, 0] for metres in range(9)]}, load: [{{pps: 300}}], radio: {{latency: 300us,"
      " signal: false, byte_share: 0.966, rate_by_range: [[900, 20000]], channel: {pps: 86, queue: 1000}}}")
