# A thief's false alarm or marker can stay on show as NOT CONFIRMED, and a made-up SOS is never withdrawn
- State: open
- Kind: security
- Case: N96
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

A thief's false alarm or marker stays on show, as NOT CONFIRMED, if it names a missing branch, if the revocation was unsure, if part of the term was republished, or if the node forgot the term first; a made-up SOS is never withdrawn.

At 89f110f the evidence was in bugs/thiefs-alarm-stays-once-its-term-is-forgotten, bugs/honest-event-that-a-thief-recovered-is-taken-back, bugs/real-sos-is-marked-withdrawn.

It has no fix yet.
