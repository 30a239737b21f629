/**
 * The shipped program as an account's owner sees it: its calls, how they are signed, its events,
 * and where it keeps things. {@code runtime/README.md} defines them.
 *
 * <p>None of this is protocol, and a running node uses none of it. The commands for stakers and for
 * the council do, and so does the lab.
 */
package kestrel.wallet;
