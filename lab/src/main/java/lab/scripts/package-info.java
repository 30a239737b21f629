/**
 * Differential testing of consensus: two conformance targets run the same generated scripts (C5),
 * and must give the same head, finality and signed bytes after every step.
 *
 * <p>Random messages would never form a quorum. So the {@code Generator} plays the rest of a
 * network against a live node, reads where that node stands, and sends what would matter there: one
 * vote short of a threshold, a tick one millisecond before a timer, a block that ties with the
 * head. The node only steers. What is compared is the targets' own answers to the finished script.
 */
package lab.scripts;
