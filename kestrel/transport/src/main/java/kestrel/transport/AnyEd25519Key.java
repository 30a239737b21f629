package kestrel.transport;

import java.net.Socket;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Set;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import kestrel.crypto.Key;

/** N1: only a certificate's key matters, and TLS itself proves that the peer holds the secret. */
final class AnyEd25519Key extends X509ExtendedTrustManager {
  /** In TLS 1.3 the listener shows its certificate first, so it never sees the caller's. */
  static final class Spared extends CertificateException {
    private static final long serialVersionUID = 1;
  }

  private final Set<Key> spared;

  /** A dial that reaches one of these listeners fails with {@link Spared}. */
  AnyEd25519Key(Set<Key> spared) {
    this.spared = spared;
  }

  static Key identityOf(Certificate[] chain) throws CertificateException {
    Key identity = Key.fromX509(chain[0].getPublicKey().getEncoded());
    if (identity == null) {
      throw new CertificateException("the certificate's key is not Ed25519");
    }
    return identity;
  }

  private void checkListener(X509Certificate[] chain) throws CertificateException {
    if (spared.contains(identityOf(chain))) {
      throw new Spared();
    }
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    identityOf(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    identityOf(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    identityOf(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    checkListener(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    checkListener(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    checkListener(chain);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }
}
