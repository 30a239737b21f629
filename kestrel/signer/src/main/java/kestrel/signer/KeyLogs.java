package kestrel.signer;

import java.util.Collection;
import java.util.List;
import kestrel.crypto.Key;
import kestrel.protocol.signing.SigningLog;

/** What an operator does to the logs of a stopped node or signer (S10, S11). */
public interface KeyLogs extends AutoCloseable {
  /** The logs of the keys that may sign: those that are not retired. */
  List<SigningLog> active();

  /** Durably retires the keys, and then gives their history. */
  SigningHistory export() throws SignerException;

  void importHistory(SigningHistory history) throws SignerException;

  /** It can cause double signing. It is also how a key that was just generated gets its log. */
  void trust(Collection<Key> keys) throws SignerException;

  @Override
  void close() throws SignerException;
}
