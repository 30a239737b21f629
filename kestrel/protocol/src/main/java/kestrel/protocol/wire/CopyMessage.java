package kestrel.protocol.wire;

/** A message about the copies of clients' transactions (N15). */
public sealed interface CopyMessage extends Message
    permits Keep, Kept, KeepFor, GetKept, KeptPage, GetKeptOf, KeptOf {}
