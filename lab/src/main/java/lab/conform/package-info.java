/**
 * The lab's end of the conformance protocol (spec C1): a request is one line of JSON, and so is its
 * answer. A target is any command that speaks it, so nothing here knows which client it drives.
 */
package lab.conform;
