# A member in a crowd can pose as its speaker, and is not named
- State: open
- Kind: security
- Case: N78
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAListenerCannotPoseAsItsSpeaker` in `internal/protocol/overhear`

This is what is left of [a wider fault](member-interrupts-any-crowd.md). Whoever can read a speaker's frames can seal them too. So a member on a crowd's channel can force that crowd back to copies. Nothing forged is delivered.
A member elsewhere can spoil only the wishes of a crowd that has heard no speaker, and only if no speaker has a lower number than its own. That history then comes as copies.

**Left to try.** After a forgery, speakers could sign each frame, and listeners take no others. That needs 64 more bytes in a frame. It would stop the poser, but not name it.

That was not built, since by itself it would not keep a crowd on the air. The poser can speak under its own key, and after any forgery a listener shuns the air, and not one speaker.
A listener would also have to keep each block's signed frames, check them against the true block, and shun only those who signed a false one. Even then a member could send false levels, farewells or promises in its own name, none of which fails a signature.
