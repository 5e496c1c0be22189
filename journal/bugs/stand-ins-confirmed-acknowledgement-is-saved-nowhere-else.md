# A stand-in's own acknowledgement is called confirmed, but the next post lacks it
- State: open
- Kind: wrong
- Case: `crews2/stand-ins-confirmed-acknowledgement-is-saved-nowhere-else`
- Found by: an independent tester (a model)
- Test: `test/open/crews2/stand-ins-confirmed-acknowledgement-is-saved-nowhere-else.py`

**How it shows.** It takes several faults. The tester saw this: a crew acknowledges while its spare stands in, and is told `confirmed`. With the spare off, the returned post lists that crew as missing, with `gathering` false. Another crew's acknowledgement of the same moment is listed. 89f110f saved no acknowledgements at the post, and the case cannot be staged there.

**Cause.** A node that leads counts its own as confirmed, and never puts it on a sheet for its neighbours.

It has no fix yet.
