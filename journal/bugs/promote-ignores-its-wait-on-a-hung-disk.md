# `promote` was silent for four minutes on a hung disk
- State: fixed
- Kind: hang
- Case: `room/promote-ignores-its-wait-on-a-hung-disk`
- Found by: an independent tester (a model)
- Test: `TestACommandIsRepeatedOnlyIfItsProofWasTurnedAway` in `internal/api/client`

**How it showed.** `promote --wait 5s` printed nothing for over four minutes, while the site had no post.

**Cause and fix.** It was [sent 32 times](stuck-promote-deposes-the-later-promotion.md), and each waited 8 s for the disk. It now fails after 8 s, and says why.

**Cost.** None.
