package kestrel.pair.signer;

import kestrel.protocol.pair.SignerMessage;

/** A message for one of the signer's nodes, which are numbered from 0. */
public record Delivery(int node, SignerMessage message) {}
