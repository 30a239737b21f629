package kestrel.execution.host;

import kestrel.crypto.SignatureScheme;

/** Answers a program's questions about signatures. */
public interface SignatureJudge {
  boolean verify(SignatureScheme scheme, byte[] key, byte[] message, byte[] signature);
}
