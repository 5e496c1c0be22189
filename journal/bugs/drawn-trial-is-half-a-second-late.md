# A later release's marks took a third of a slow link
- State: fixed
- Kind: promise
- Case: campaign seed 576460752311134035
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise`, with `576460752311134035.yaml`

**How it showed.** A chain with links of 40 packets/s, under small updates of which a third were urgent, had a p99 of 5.6 s. With one release alone it had 0.6 s.

**Cause.** The mark is just as long as the longest message that waits for room beside data. The simulated later release adds 8 bytes to it. Each mark then took a frame of its own, and the link carried 25 packets a second. The post's window was sized for 36.

**Fix.** That length now follows the mark's, by up to 16 bytes. Four seeds have a p99 of 0.6 to 0.7 s, where three of them had over 5 s.

I first let a long message wait for eight frames of data on a slow link. That changed nothing here. I then gave all messages the 16 bytes, whatever the mark's length. Two kept trials that fetch history missed `rate`, and I did not trace which messages had come to wait.

**What it cost.** Nothing with one release. Under a longer mark, another message of that length that finds no room waits longer for a frame of its own, by up to 150 ms. A release that adds over 16 bytes to the mark would meet the same trouble.
