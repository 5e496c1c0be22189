# With no signal strength, two weak tablets could not part, and near peers were taken for far ones.
{seed: 33, duration: 85s, nodes: 16, radio: {signal: false, loss: 0}, positions: [[0, 0], [997, -647], [1347, -295], [1298, -148], [789, -1422], [1531, -506], [1346, -589], [1276, 51], [673, -1290], [1420, -1276], [701, -44], [455, -1190], [-77, -134], [2067, -944], [1002, -831], [242, -59]], load: [{pps: max}]}
---
stand_in: true
