# The page's reason and advice flickered during a catch-up
- State: fixed
- Kind: wrong
- Case: P1
- Found by: an independent tester (a model)
- Test: `TestTheReasonStaysWhileThePaceSwingsBehindATabletThatFillsItsLink` in `internal/host/overview`

**How it showed.** Behind a link of 40 packets a second, the banner changed some 20 times, and the page said that no link limited the stream.

**Cause.** A link counted as full only if the post's pace was near its rate. But the pace is low, and swings, because that link is full of backlog.

**Fix.** A cut is limiting when a tablet beyond it is behind and takes in about what it carries. While the post has held back in the last 5 s, that tablet is the reason.

**Wrong turns.** The simulator showed no flicker, since its pace is steady. The first fix went by the tablet's flag for catching up, and real processes showed a tablet a minute behind without that flag.

**Cost.** The reason stays for up to 5 s after it has ended.
