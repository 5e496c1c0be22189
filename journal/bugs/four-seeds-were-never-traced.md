# Four trials broke `eventual` or `admission`, and now pass for no known reason
- State: open
- Kind: promise
- Case: N82
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

The row "about one run of mixed faults in 500 fails" was removed and its entry marked fixed, though four seeds were never traced (2305843009305695170 broke `eventual`; 2305843009304695650, 2305843009304696330 and 2305843009305695146 broke `admission`), pass only "since other changes", and are not kept. Its seed 91002255, which broke `prefix`, was traced and fixed.

At 89f110f the evidence was in c4c230bf, 3fe848c7; bugs/eight-trials-are-untraced, bugs/publisher-skips-what-a-neighbour-has.

It has no fix yet.
