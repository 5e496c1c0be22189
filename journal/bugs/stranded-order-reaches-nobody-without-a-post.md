# A stranded update reaches nobody while the site has no post
- State: open
- Kind: loss
- Case: `leads/stranded-order-reaches-nobody-without-a-post`, K10
- Found by: an independent tester (a model)
- Test: `TestABranchWaitsForAPostAndThenComesBack` in `internal/protocol/ledger`

**How it shows.** The west accepts an order. A spare is promoted in the east, accepts an update under the same number, and dies. After the heal the old post is fenced, and nobody delivers the order until a node is promoted. Nothing is deleted, and it then comes back.

**Why there is no fix.** The east's readers already have another update under that number. The order needs a new one, and whoever gives out numbers is a post. So somebody would have to become the post unasked.

| option | fault |
| --- | --- |
| The fenced post takes over after a long silence | It sees just the same when the newer post is alive and out of reach. It would then accept updates though it has been replaced, and undo the operator's later promotion. |
| Tablets deliver the branch beside the stream, with no number | No cursor could name such an update, so a reader would get it again, or miss it, at each reconnection. |
| Holders stay on their branch until they hear a live post | The west would go on delivering the order, but the east would still not get it. |

The test pins what does hold: the old post says that it is fenced and has a branch, and one promotion brings everything back.

**Why it is open.** A second reader did not find it shown that no fix is possible. The entry weighs options, and does not show that none could work.
