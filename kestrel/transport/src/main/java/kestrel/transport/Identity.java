package kestrel.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.EdECPrivateKeySpec;
import java.security.spec.NamedParameterSpec;
import java.time.Instant;
import java.util.Date;
import java.util.Set;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.files.DamagedFile;
import kestrel.files.DurableFiles;
import kestrel.files.Existence;
import kestrel.protocol.scale.ScaleWriter;
import org.bouncycastle.asn1.edec.EdECObjectIdentifiers;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** The Ed25519 key by which peers know this node (N1). It is no validator's key. */
public final class Identity {
  private static final int SEED_BYTES = 32;
  private static final String PROTOCOL = "TLSv1.3";

  private final Key key;
  private final Hash secretHash;
  private final PrivateKey secret;
  private final X509Certificate certificate;

  private Identity(byte[] seed) {
    secretHash = Hash.of(new ScaleWriter().ascii("kestrel/identity").raw(seed).toBytes());
    key = Key.fromBytes(new Ed25519PrivateKeyParameters(seed).generatePublicKey().getEncoded());
    try {
      secret =
          KeyFactory.getInstance("Ed25519", "SunEC")
              .generatePrivate(new EdECPrivateKeySpec(NamedParameterSpec.ED25519, seed));
      certificate = selfSigned(key, secret);
    } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
      throw new IllegalStateException("this JDK cannot make an Ed25519 certificate", e);
    }
  }

  /** An identity that lasts as long as the process. */
  public static Identity random() {
    return new Identity(randomSeed());
  }

  /** Reads the identity kept in this file, making one if there is none. */
  public static Identity loadOrCreate(Path file) throws IOException {
    if (!Existence.isThere(file)) {
      create(file.toAbsolutePath(), randomSeed());
    }
    return of(Files.readAllBytes(file), file);
  }

  /**
   * Any 32 bytes are a secret key, so only the public key that is noted beside the file can show
   * damage (R5.4). It is noted now, if it was not.
   */
  public static Identity of(byte[] seed, Path file) throws IOException {
    if (seed.length != SEED_BYTES) {
      throw new DamagedFile(file + " is not an identity. Delete it, and a new one will be made.");
    }
    Identity identity = new Identity(seed);
    String key = identity.key + "\n";
    Path note = noteOf(file);
    if (!Existence.isThere(note)) {
      try {
        DurableFiles.write(note, key);
      } catch (IOException _) {
        // An operator may keep an identity in a place that cannot be written.
      }
    } else if (!key.equals(Files.readString(note, ISO_8859_1))) {
      throw new DamagedFile(
          "%s does not match %s, so one of them is damaged. If you have replaced the first on purpose, delete the second."
              .formatted(file, note));
    }
    return identity;
  }

  public static Path noteOf(Path file) {
    return file.resolveSibling(file.getFileName() + ".public");
  }

  /** Others pin the key, so it never replaces one, and is durable before anyone is told of it. */
  public static void create(Path file, byte[] seed) throws IOException {
    if (seed.length != SEED_BYTES) {
      throw new IllegalArgumentException("that is no identity");
    }
    DurableFiles.delete(noteOf(file));
    DurableFiles.createPrivateIfAbsent(file, out -> out.write(seed));
  }

  public Key key() {
    return key;
  }

  /** It lasts as long as the identity, but nobody can work it out from the key. */
  public Hash secretHash() {
    return secretHash;
  }

  /** For a blocking socket. The handshake is still to come. */
  SSLSocket secure(Socket socket, boolean dialled) throws IOException {
    SSLSocket secured =
        (SSLSocket)
            tls(dialled, Set.of())
                .context()
                .getSocketFactory()
                .createSocket(socket, null, -1, true);
    secured.setUseClientMode(dialled);
    secured.setNeedClientAuth(!dialled);
    secured.setSSLParameters(withCheapGroups(secured.getSSLParameters(), dialled));
    return secured;
  }

  static SslHandler withCheapGroups(SslHandler tls) {
    SSLEngine engine = tls.engine();
    engine.setSSLParameters(withCheapGroups(engine.getSSLParameters(), engine.getUseClientMode()));
    return tls;
  }

  /**
   * A caller chooses the key exchange, and the larger groups take many times as long. It makes a
   * key for each that it offers, so it offers only the one that every listener has (N1).
   */
  private static SSLParameters withCheapGroups(SSLParameters parameters, boolean dialled) {
    parameters.setNamedGroups(
        dialled ? new String[] {"x25519"} : new String[] {"x25519", "secp256r1"});
    return parameters;
  }

  SslContext listenerTls() throws IOException {
    return tls(false, Set.of());
  }

  SslContext diallerTls() throws IOException {
    return diallerTls(Set.of());
  }

  SslContext diallerTls(Set<Key> spared) throws IOException {
    return tls(true, spared);
  }

  private JdkSslContext tls(boolean dialled, Set<Key> spared) throws IOException {
    try {
      SSLContext context = SSLContext.getInstance(PROTOCOL);
      context.init(
          new KeyManager[] {new OneKey(secret, certificate)},
          new TrustManager[] {new AnyEd25519Key(spared)},
          null);
      context.getClientSessionContext().setSessionCacheSize(1);
      context.getServerSessionContext().setSessionCacheSize(1);
      return new JdkSslContext(
          context,
          dialled,
          null,
          IdentityCipherSuiteFilter.INSTANCE,
          null,
          ClientAuth.REQUIRE,
          new String[] {PROTOCOL},
          false);
    } catch (GeneralSecurityException e) {
      throw new SSLException(e);
    }
  }

  private static byte[] randomSeed() {
    byte[] seed = new byte[SEED_BYTES];
    new SecureRandom().nextBytes(seed);
    return seed;
  }

  private static X509Certificate selfSigned(Key key, PrivateKey secret)
      throws GeneralSecurityException, OperatorCreationException, IOException {
    X500Name name = new X500Name("CN=tessera");
    AlgorithmIdentifier ed25519 = new AlgorithmIdentifier(EdECObjectIdentifiers.id_Ed25519);
    byte[] encoded =
        new X509v3CertificateBuilder(
                name,
                BigInteger.ONE,
                Date.from(Instant.EPOCH),
                Date.from(Instant.parse("9999-12-31T23:59:59Z")),
                name,
                new SubjectPublicKeyInfo(ed25519, key.toBytes()))
            .build(new JcaContentSignerBuilder("Ed25519").setProvider("SunEC").build(secret))
            .getEncoded();
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(encoded));
  }
}
