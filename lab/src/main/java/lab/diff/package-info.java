/**
 * Differential testing: two conformance targets are given the same work, and must answer alike.
 *
 * <p>A run is a sequence of <b>episodes</b>, each of which goes after one place where clients part:
 * a deep reorg, rival upgrades, forged blocks, random programs. An episode depends only on the
 * seed, its own number and the chain so far, so a run can stop after any of them and resume, and
 * one seed gives one chain whatever the targets.
 *
 * <p>The lab executes nothing itself. It cannot say which target is right, only where they first
 * differ; then the spec decides. What it counts as covered, it counts from their answers.
 */
package lab.diff;
