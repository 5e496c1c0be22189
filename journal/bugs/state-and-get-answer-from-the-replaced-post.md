# `state` and `file get` answered from a post that had been replaced
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAReaderOfAnswersKeepsToThePost`

**How it showed.** The post's radio failed while its HTTP port still answered, and a spare took over. With one `--node POST,SPARE`, a dispatcher closed a road and replaced a plan. `state` printed "open" and `file get` saved the old plan, both with exit 0. 89f110f has it too.

**Cause.** Both read from the first address that answered, as `subscribe` does.

**Fix.** They keep to the node that a publisher would choose, and a connection ends when that changes. So does the check for a cut line in `publish`.

**Cost.** With several addresses, `state --watch` starts its picture again at each change of post, and a command waits up to 10 s for a silent node while no other is the post.
