# A bridge that cannot write loses its waiting CoT events if it is killed

- State: open
- Kind: loss
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `test/open/remains/bridge-on-a-low-disk-loses-events-at-a-kill.py`, and for the part that is fixed `TestWhatCotInTakesOnceItsDiskHasFilledOutlivesAKill`

**How it shows.** With its disk full and the post off, a `cot-in` took 20 markers and was killed. None was ever published.

**Cause.** When it cannot write, a bridge carries on from memory, so that an alarm still gets out. CoT has no acknowledgement, so no sender repeats what is lost.

**Fixed: a disk that fills.** `cot-in` now holds 4 MiB in reserve, as the MQTT bridge does, and frees that when a write fails. The two share the code. It costs that much disk.

**What is left.** The disk was nearly full before the bridge first ran, or it fails, or over 4 MiB wait. To stop reading would hold up an alarm behind a marker, and what waits in a socket is lost at a kill too.
