# Less work for each payment in Ordo

This page describes Ordo's source. Kestrel's developers should not read it.

## The problem

Among 600 validators an Ordo needed 187 ms to import a block of 2,400, and 258 to seal its own, in a slot of 400. Its threads waited for cores as long as they ran, so only less work can help.
