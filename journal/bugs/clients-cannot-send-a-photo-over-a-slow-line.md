# The clients could not send a photo over a slow line
- State: fixed
- Kind: promise
- Case: api/clients-cannot-send-a-photo-over-a-slow-line
- Found by: a tester (a model)
- Test: `TestAPhotoGetsTheTimeThatASlowLineNeeds`

At 200 kbit/s, 1 MB takes 42 s, and each attempt was broken off after 30.

Python now sends in pieces, so its timeout is for silence. `fetch` shows no progress, so JavaScript adds a second for each KB.

Cost: in JavaScript, a node that freezes during an upload of 1 MB is given up only after 17 minutes, or at the platform's own limit.
