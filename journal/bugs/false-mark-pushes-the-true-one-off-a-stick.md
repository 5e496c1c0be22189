# A false mark on a stick pushed out the true one
- State: fixed
- Kind: promise
- Case: none
- Found by: review
- Test: `TestAFalseMarkOnAStickDoesNotPushOutTheTrueOne` in `internal/host/stick`

**How it showed.** A stick's manifest was given a mark that went further and had no true signature. A later export kept it in place of the post's. With the stick's other copy of the mark lost, `import` found none. The false one was never believed.

**Cause.** The manifest keeps each term's furthest mark, and chose it before checking any.

**Fix.** It leaves out those whose signatures fail. That cost nothing.
