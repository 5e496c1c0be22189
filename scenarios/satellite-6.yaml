# Two camps of three, joined by one satellite hop.
name: satellite-6
seed: 1
duration: 90s
nodes: 6
load: [{pps: max}]
links: [[0, 1, 400], [0, 2, 400], [1, 2, 400], [2, 3, 400, 280ms, 20ms], [3, 4, 400], [3, 5, 400], [4, 5, 400]]
