# Beside a tablet with a live reader and a long gap, the site sinks to 70% of its cut
- State: fixed
- Kind: promise
- Case: its test
- Found by: a developer (a model), with [drawn returns](../what-the-governor-may-believe.md)
- Test: `TestACeilingFreesFramesForHistoryOnLinksThatThin` in `internal/lab/sim`

**How it showed.** The tablet has two links, each slower than the stream. Its history got 3 packets a second, and the post fell to 117 of 160.

**Cause.** The tablet asks for 93% of its intake. The frames that this freed never reached its history, so the intake fell, and the next ceiling with it. Links planned for the lower pace, and filled up with surplus symbols.
And history waited, like any frame without data, for a pause of three frames.

**Fix.** Under a ceiling, links plan for 15% more than it allows. History takes any free frame. On four such sites, the second change alone took the mean share from 0.80 to 0.86, and both to 0.89.

**Cost.** On a busy link that also carries history, data can wait up to one frame more. That was not measured.
