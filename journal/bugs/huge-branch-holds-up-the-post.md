# Publishing a huge branch of short updates again holds up the post

- State: open
- Kind: hang
- Case: none
- Found by: a tester, on real nodes
- Test: `test/open/terms/huge-branch-holds-up-the-post.py`

With 250,000 short readings, one turn of the rescue took 5.7 s of processor time, and a spare took over from the healthy post. Bounding a turn by the packets that it searches
brought the worst of five runs to 1.1 s, with no takeover. `press.Admit` still packs without a bound.
