package kestrel.consensus;

import java.util.List;
import kestrel.codec.Header;
import kestrel.codec.Heartbeat;
import kestrel.codec.Vote;

/** What the signer let out for one batch of orders, each list in the orders' order. */
public record Signatures(
    List<Vote> cast, List<Vote> repeated, List<Header> sealed, List<Heartbeat> heartbeats) {}
