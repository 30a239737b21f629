# Keeping what Ordo has accepted

*2027-01-05*

R5 says that an accepted transaction is kept until it is final. Ordo's pool forgot everything at a restart, and told a watcher "dropped" whenever it was full.

The pool could have been made durable, with its own clients' transactions exempt from eviction. But then clients could fill it, and R5's example needs
80,000 kept where the pool holds 32,768. So the two are apart. The pool stays free to drop anything. `Accepted` writes each transaction to [a file of its own](../../bugs/fixed/journal-damage.md#in-ordo),
and after each new head offers the pool those that could run and that it lacks. It also decides all that a watch is told, so a watch ends exactly when the node lets go.

A client's answers wait, in order, for the write. Other clients' do not, and writes that arrive together share one sync.

An address may hold no more than it leaves free. A fixed share was the other choice, but a few addresses would fill the table, and a lone one could use little of it.

R5 counts blocks. Ordo counts the times that F has moved, starts again at a restart, and counts nothing until it is caught up. So it lets go later than it might, never sooner.
