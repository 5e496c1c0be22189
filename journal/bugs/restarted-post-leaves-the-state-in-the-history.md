# A restarted post left the state spread over the history
- State: fixed
- Kind: promise
- Case: a post that is restarted as a feed ends, and a new tablet on a slow link
- Found by: a tester (a model)
- Test: `TestANewTermWritesTheSweepThatTheLastOneOwedAndNoOther`

**How it showed.** With 1,000 subjects of 1 KB and an idle site, a new tablet on a link of 100 needed two minutes for `state`, against 14 s with no restart.

**Cause.** A post writes a sweep of pages in a lull if many updates have followed the last. It counted only those of its own term.

**Fix.** The table notes how pages and updates alternate in what it reads, and a new term starts with the debt that this shows.

**What it cost.** The size of a sweep is a guess until the term's first page, so a table that shrinks very well may be swept once more than it need be, or once less.
