"""Flat out, a post that was frozen for 66 s does not have its role back three minutes later."""
import sys

from simulated import simulate

run = simulate("""
duration: 270s
nodes: 8
spares: [5]
radio: {loss: 0.01}
links: [[0,1,139], [0,2,138], [1,2,139], [1,3,222], [2,4,210], [3,4,140], [3,5,254], [4,6,116], [5,6,143], [5,7,253], [6,7,115]]
load: [{at: 0s, pps: max}]
events: [{at: 20s, do: pause, nodes: [0]}, {at: 86s, do: resume, nodes: [0]}]
""")
if "node 5 took over" not in run.stdout:
    print("ERROR:", run.stderr.strip() or "the spare did not take over")
    sys.exit(2)
back = "node 0 took over" in run.stdout
print("PASS: the post has its role back" if back else "FAIL: the spare still stands in, 184 s after the post woke")
sys.exit(not back)
