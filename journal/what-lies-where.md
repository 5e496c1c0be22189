# What lies where

The root had 34 files of product with the API among them, `test` had 15 folders, and Linux tablets carried the laboratory.

**The loop** moved to `internal/node`, and the root names its types by aliases. A list of every exported name, field and method was the same before and after.
The price is that `go doc` does not look through an alias: the root lists a type's fields, and only `internal/node` explains them.
I took the quick tests for enough. A long test of `httpapi` knew the loop by its name in a stack, and hung.

**The laboratory** is 6.6 of the 26.3 MB of the arm64 program, and 2.0 of the package's 12.2 MB.

| option | verdict |
| --- | --- |
| Leave it out of every arm64 build | An arm64 laptop could no longer plan, drill or run the demo from the package. Not built. |
| A second program in the package, which the first starts | The package would grow. Not built. |
| A build for tablets beside the full one | Chosen. It costs two more files to choose from. |

**Old formats** are read in each package's `upgrade.go`. One package for all would need the private types of five others, and signed packets cannot be rewritten once and for all.
The ledger's allowances for earlier releases stay beside its rules, since they make up for facts that were never stored. So do the MQTT bridge's, for notes with no format.
`TrimmedError` went. Reading `framed3` without labels stays, since the fourth release documents it.

**Repeats.** Of the 45 largest of 421 pairs of like lines, most were imports, tables and tests' stories. The real one was a function that sleeps until a context ends. Seven copies are now `host/sleep`.
