# A tablet kept a gap for good beside neighbours that had it
- State: fixed
- Kind: promise
- Case: campaign seed 91000931
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`

A tablet that was catching up lacked 30 packets to the end of the run, and its reader stood at them. Every other node had them.

Its fetcher had brought them. They were the end of a block, and could not be verified without its start, so they were put by until more should come. The start then came by the scheduler.
Nothing more was wanted of that block, so nothing more came, and nobody looked at it again.

The intake now tells the fetcher of each block that it adds to.
