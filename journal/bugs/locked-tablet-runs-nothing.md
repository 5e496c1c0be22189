# An Android tablet with a screen lock runs nothing after a restart until it is unlocked
- State: open
- Kind: promise
- Case: N62
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestTheAppAsksToStartBeforeTheFirstUnlock` in `test/packaged/android` (skips while it shows)

A tablet with a screen lock runs nothing after a restart until it is unlocked, a force-stopped app stays stopped, and Do Not Disturb can silence orders. The last two hold; the first is a trade against keeping the key in storage that is open at boot.

At 89f110f the evidence was in android.md.

The tests run Android's programs with no Android framework, so none can lock a screen. This one shows the cause: the manifest neither marks any part as able to run before the first unlock, nor asks for that broadcast.
A fix needs both, and the key and log in storage that is open at boot. None has been tried.
