package kestrel.pair.partner;

import kestrel.engine.PureCode;

/** This package runs inside the engine, and so keeps its rules. */
class PartnerPurityTest extends PureCode {
  PartnerPurityTest() {
    super("kestrel.pair.partner");
  }
}
