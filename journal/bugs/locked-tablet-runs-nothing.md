# An Android tablet with a screen lock runs nothing after a restart until it is unlocked
- State: open
- Kind: promise
- Case: N62
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

A tablet with a screen lock runs nothing after a restart until it is unlocked, a force-stopped app stays stopped, and Do Not Disturb can silence orders. The last two hold; the first is a trade against keeping the key in storage that is open at boot.

At 89f110f the evidence was in android.md.

It has no fix yet.
