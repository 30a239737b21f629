# `two-offices-book-twice`: two runs of the back office booked each deposit twice

**Found by** a tester of clients, at `4ade88f4`, on real processes.

**How it showed.** Five deposits were made, and the book had ten.

**Cause.** The guide's book had no lock.

**Fix.** It holds an abstract socket that is named by its file, which Linux frees when the process ends. A lock file would outlast a crash.

**Cost.** Two containers that share the file do not share that name. The guide says what a database should check.

**Test.** `checks/clients/payments-guide.test.ts` starts a second office.
