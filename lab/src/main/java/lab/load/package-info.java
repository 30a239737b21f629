/**
 * Open-loop load, and the wait that it sees.
 *
 * <p>Each transaction has an <i>intended</i> time, fixed beforehand, and its wait is counted from
 * then. So a stalled node cannot flatter itself by slowing the client down, and a transaction that
 * is never finalized counts as an infinite wait rather than as no sample.
 */
package lab.load;
