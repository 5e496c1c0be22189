# A revoked tablet went on hearing the post's pulse
- State: fixed
- Kind: wrong
- Case: campaign seed 91001400
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`

A node greets a caller before it turns a revoked one away, and each greeting had the pulse. A revoked tablet calls about once a second, so it took itself to be in touch with a working post.
It placed a reader that asked for the latest at update 380, when 2,752 had long been accepted. It also learnt how long the stream was, though it got none of it.

A greeting to a peer that will be turned away now has no pulse.
