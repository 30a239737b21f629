package kestrel.network;

import java.net.Socket;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;

/** N1: only a certificate's key matters, and TLS itself proves that the peer holds the secret. */
final class AnyEd25519Key extends X509ExtendedTrustManager {
  private static final byte[] X509_PREFIX = Hex.decode("0x302a300506032b6570032100");

  static Key identityOf(Certificate[] chain) throws CertificateException {
    byte[] encoded = chain[0].getPublicKey().getEncoded();
    int start = X509_PREFIX.length;
    if (encoded.length != start + Key.BYTES
        || !Arrays.equals(encoded, 0, start, X509_PREFIX, 0, start)) {
      throw new CertificateException("the certificate's key is not Ed25519");
    }
    return Key.fromBytes(Arrays.copyOfRange(encoded, start, encoded.length));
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
    identityOf(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    identityOf(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    identityOf(chain);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }
}
