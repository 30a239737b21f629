# The journal

Why Tessera and Kestrel are the way they are. Each file holds one decision or one bug: the problem
and how we knew of it, the options with their numbers, the choice, and what failed on the way. The
file names are the index.

An entry is written when the decision is made, and describes that moment. `spec/` says what holds now.

Two labels mark figures that did not come from this repository's code:

- **Model**: a simulation or a calculation of a design.
- **Early experiment**: a short run of trial code on a shared Xeon VM. Expect 20-30% of noise.

The code behind both was discarded, so those figures cannot be reproduced from here. They explain
choices, and are no claim about how Kestrel performs.
