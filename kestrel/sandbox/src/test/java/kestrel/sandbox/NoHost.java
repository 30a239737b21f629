package kestrel.sandbox;

/** A host that only allocates, for nothing, and fails as a broken disk would if asked for more. */
final class NoHost implements Host {
  @Override
  public int malloc(int size, Instance caller) {
    return caller.allocate(size);
  }

  @Override
  public int blake128(long data, Instance caller) {
    throw new UnsupportedOperationException();
  }

  @Override
  public int blake256(long data, Instance caller) {
    throw new UnsupportedOperationException();
  }

  @Override
  public int verify(int signature, long message, int key, Instance caller) {
    throw new UnsupportedOperationException();
  }

  @Override
  public int verifySr25519(int signature, long message, int key, Instance caller) {
    return verify(signature, message, key, caller);
  }

  @Override
  public int verifyEcdsa(int signature, long message, int account, Instance caller) {
    return verify(signature, message, account, caller);
  }

  @Override
  public long get(long key, Instance caller) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void set(long key, long value, Instance caller) {
    throw new UnsupportedOperationException();
  }

  @Override
  public int setCode(long key, long value, Instance caller) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void clear(long key, Instance caller) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long nextKey(long key, Instance caller) {
    throw new UnsupportedOperationException();
  }
}
