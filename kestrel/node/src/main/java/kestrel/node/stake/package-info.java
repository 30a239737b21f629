/**
 * What a node reports to the chain by itself (X12): that its keys are running, and who signed
 * twice.
 *
 * <p>{@link kestrel.node.stake.StakeWatch} looks at consensus, on its thread, and {@link
 * kestrel.node.stake.Reporter} signs and pools the reports on another. Both may lose their work to
 * a restart, since presence is reported again each period, and every node reports an offence.
 */
package kestrel.node.stake;
