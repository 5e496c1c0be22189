# Huddles

Flat out, 600 tablets on a corridor of 24 km held links that carried 0.74 to 0.95 of what the checker found, and kept every promise on no seed.
A node at a narrow cut now gathers the links and peers of those within five hops, searches for better links, and has them all changed at once. [The design page](../docs/design/links.md#huddles) has the rules.
