package kestrel.execution;

import java.util.List;
import kestrel.codec.Transaction;
import kestrel.execution.CallTrace.Detail;
import kestrel.sandbox.CallResult;
import kestrel.sandbox.Entry;
import kestrel.sandbox.Program;

/**
 * Tries transactions early, each alone on one state. What a try computes is dropped. What it leaves
 * is a checked signature, warm trie paths and a <em>footprint</em>, the keys that it touched.
 *
 * <p>A footprint outlives its state, but is only a guess at what to fetch: a wrong one costs a
 * read.
 */
record Scout(
    Context context, Program program, Signatures signatures, Recent<List<byte[]>> footprints) {
  /** Enough for dozens of keys. A dispatch that needs more is computing, which no try can save. */
  private static final long MAX_DISPATCH_FUEL = 5_000_000;

  /** A pooled transaction has paid nothing yet, so it gets only what a few transfers need. */
  private static final long POOLED_DISPATCH_FUEL = 1_000_000;

  /** Many tries run at once, and a small heap has no room for 16 MiB each. */
  private static final int MAX_PAGES = 16;

  private static final int ARRAY_BYTES = 24;

  /** For a transaction of a block. Its footprint is worth keeping if that block is yet to come. */
  void explore(Transaction transaction, boolean keepFootprint) {
    List<byte[]> footprint = footprints.get(transaction.hash());
    if (footprint != null) {
      footprint.forEach(context.state()::get);
      return;
    }
    Session session = session(program.withMaxPages(MAX_PAGES));
    byte[] input = context.input(transaction);
    Admission admission =
        Admission.of(session.call(Entry.ADMIT, null, input, context.params().admitFuel()));
    // A sender's later nonces are refused here and valid in the block, so go on regardless.
    long fuel =
        admission != null
            ? admission.fuelLimit()
            : context.params().blockFuel() / Math.max(1, context.params().maxTransactions());
    footprint = dispatch(session, input, Math.clamp(fuel, 0, MAX_DISPATCH_FUEL));
    if (keepFootprint) {
      keep(transaction, footprint);
    }
  }

  /** X7. A transaction that passes for the first time is then tried. */
  Validity validate(Transaction transaction) {
    Session session = session(program);
    byte[] input = context.input(transaction);
    CallResult answer = session.call(Entry.VALIDATE, null, input, context.params().admitFuel());
    Validity validity = Validity.of(answer);
    if (validity instanceof Validity.Valid && footprints.get(transaction.hash()) == null) {
      keep(transaction, dispatch(session, input, POOLED_DISPATCH_FUEL));
    }
    return validity;
  }

  private List<byte[]> dispatch(Session session, byte[] input, long fuel) {
    session.call(Entry.DISPATCH, null, input, fuel);
    List<byte[]> touched = session.storage.touchedKeys();
    // A key that was only written has a path to warm too.
    touched.forEach(context.state()::get);
    return touched;
  }

  private void keep(Transaction transaction, List<byte[]> footprint) {
    int bytes = ARRAY_BYTES;
    for (byte[] key : footprint) {
      bytes += ARRAY_BYTES + key.length;
    }
    footprints.put(transaction.hash(), footprint, bytes);
  }

  private Session session(Program running) {
    return new Session(running, signatures, new Overlay(context.state()), Detail.NOTHING);
  }
}
