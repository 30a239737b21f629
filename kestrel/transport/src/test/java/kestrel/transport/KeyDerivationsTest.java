package kestrel.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.InvalidAlgorithmParameterException;
import java.security.NoSuchAlgorithmException;
import java.security.Provider;
import java.security.Security;
import java.security.spec.AlgorithmParameterSpec;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.KDFParameters;
import javax.crypto.KDFSpi;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.SSLSocket;
import kestrel.engine.api.Event;
import kestrel.protocol.wire.Address;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The JDK packs no key updates, so this overhears the caller's secret and writes the record. */
class KeyDerivationsTest {
  private static final String HKDF = "HKDF-SHA256";
  private static final Provider JDK = Security.getProvider("SunJCE");
  private static final int UPDATES_IN_A_RECORD = 3276;
  private static final int TAG_BYTES = 16;

  private final AtomicInteger derivations = new AtomicInteger();
  private volatile byte[] callersSecret = {};

  @ParameterizedTest
  @ValueSource(bytes = {0, 1})
  void aRecordFullOfKeyUpdatesEndsItsConnectionAfterAFew(byte asksForAnswer) throws Exception {
    Provider spy = new Spy();
    Security.insertProviderAt(spy, List.of(Security.getProviders()).indexOf(JDK) + 1);
    BlockingQueue<Event> events = new LinkedBlockingQueue<>();
    try (Transport node =
            new Transport(Identity.random(), new Address("127.0.0.1", 0), events::add);
        Socket socket = new Socket("127.0.0.1", node.port())) {
      SSLSocket tls = Identity.random().secure(socket, true);
      tls.setEnabledCipherSuites(new String[] {"TLS_AES_128_GCM_SHA256"});
      tls.startHandshake();
      assertThat(events.poll(60, TimeUnit.SECONDS)).isInstanceOf(Event.Connected.class);
      derivations.set(0);

      sendKeyUpdates(socket, asksForAnswer);

      assertThat(events.poll(60, TimeUnit.SECONDS)).isInstanceOf(Event.Disconnected.class);
      assertThat(derivations.get()).as("the keys derived").isBetween(1, 100);
    } finally {
      Security.removeProvider(spy.getName());
    }
  }

  private void sendKeyUpdates(Socket socket, byte asksForAnswer)
      throws GeneralSecurityException, IOException {
    ByteBuffer content = ByteBuffer.allocate(5 * UPDATES_IN_A_RECORD + 1);
    for (int i = 0; i < UPDATES_IN_A_RECORD; i++) {
      content.put(new byte[] {24, 0, 0, 1, asksForAnswer});
    }
    content.put((byte) 22);
    short length = (short) (content.capacity() + TAG_BYTES);
    byte[] header = ByteBuffer.allocate(5).put(new byte[] {23, 3, 3}).putShort(length).array();
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        Cipher.ENCRYPT_MODE,
        new SecretKeySpec(expand("tls13 key", 16), "AES"),
        new GCMParameterSpec(8 * TAG_BYTES, expand("tls13 iv", 12)));
    cipher.updateAAD(header);
    socket.getOutputStream().write(header);
    socket.getOutputStream().write(cipher.doFinal(content.array()));
  }

  /** HKDF-Expand-Label, with no context (RFC 8446). */
  private byte[] expand(String label, int length) throws GeneralSecurityException {
    ByteBuffer info = ByteBuffer.allocate(label.length() + 4);
    info.putShort((short) length).put((byte) label.length()).put(label.getBytes(ISO_8859_1));
    SecretKey secret = new SecretKeySpec(callersSecret, "Generic");
    return KDF.getInstance(HKDF, JDK)
        .deriveData(HKDFParameterSpec.expandOnly(secret, info.array(), length));
  }

  @SuppressWarnings("serial")
  private final class Spy extends Provider {
    Spy() {
      super("Spy", "1", "Overhears TLS");
      putService(
          new Service(this, "KDF", HKDF, Overheard.class.getName(), null, null) {
            @Override
            public Object newInstance(Object parameters) throws NoSuchAlgorithmException {
              try {
                return new Overheard();
              } catch (GeneralSecurityException e) {
                throw new NoSuchAlgorithmException(e);
              }
            }
          });
    }
  }

  private final class Overheard extends KDFSpi {
    private final KDF real = KDF.getInstance(HKDF, JDK);

    Overheard() throws GeneralSecurityException {
      super(null);
    }

    @Override
    protected @Nullable KDFParameters engineGetParameters() {
      return null;
    }

    @Override
    protected SecretKey engineDeriveKey(String algorithm, AlgorithmParameterSpec spec)
        throws InvalidAlgorithmParameterException {
      return new SecretKeySpec(engineDeriveData(spec), algorithm);
    }

    @Override
    protected byte[] engineDeriveData(AlgorithmParameterSpec spec)
        throws InvalidAlgorithmParameterException {
      derivations.incrementAndGet();
      byte[] derived = real.deriveData(spec);
      if (spec instanceof HKDFParameterSpec.Expand expand
          && new String(expand.info(), ISO_8859_1).contains("c ap traffic")) {
        callersSecret = derived.clone();
      }
      return derived;
    }
  }
}
