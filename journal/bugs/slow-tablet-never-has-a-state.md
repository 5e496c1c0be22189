# The state is never exact on a tablet whose links are slower than the stream
- State: open
- Kind: hang
- Case: N109
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

The state is never exact on a tablet whose links are slower than the stream, nor after a split until the log since the fork has been read again (not measured), so `tidecast state`, `file list` and `file get` wait, and `cot-out` serves no state.

At 89f110f the evidence was in state.md; journal/state-in-the-log.md; bugs/restarted-cot-out-serves-old-values.

It has no fix yet.
