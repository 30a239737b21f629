package kestrel.engine.consensus;

import kestrel.crypto.Hash;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.ValidJustification;

/** What sync may give consensus. Each is only taken in, and no rule fires until it settles. */
public interface SyncInputs {
  void header(Header header);

  void headerBelowCheckpoint(Header header);

  void body(Hash hash);

  void malformedBody(Block block);

  void justification(ValidJustification justification);

  void await(ValidJustification justification);
}
