# An SOS that had long ended was heard again as waiting
- State: fixed
- Kind: wrong
- Case: `heard/ended-sos-is-heard-again-as-waiting`
- Found by: a tester (a model)
- Test: `TestAnOldCallThatComesBackWithNoPostIsFoundInTheStream`

**How it showed.** A neighbour came back with its copy after 9,000 packets, while there was no post. Four tablets showed it for as long as that lasted, though their logs had its end.

**Cause.** A node searched only its last 8,192 packets, and left the rest to the post.

**Fix.** With no post it goes on through all that it holds since the report was made, oldest first.

**What it cost.** Up to 4,096 packets are read each second while such a report waits. It shows until it is found.
