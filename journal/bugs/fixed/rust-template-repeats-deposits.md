# `rust-template-repeats-deposits`: under the Rust template, a feed repeated old deposits

**Found by** a tester of payments, at 4ade88f4.

**How it showed.** The enacting block had a second page of events, which takes more fuel than any preset gives. The feed gave 1,792 of its deposits again in every later block, under new ids, in 2 runs of 2.

**Cause.** The template writes only `System.Events`. Its metadata describes the later pages, which it leaves as they were (R6.1).

**Fix.** Its `end` clears the later pages, and their count. A program that was made from the earlier template needs the same change.

**Test.** In `checks/clients/rust.test.ts`.
