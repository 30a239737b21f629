package kestrel.transport;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchIOException;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.engine.api.Event;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Position;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.Hello;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Origin;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Tag;
import kestrel.protocol.wire.Transactions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransportTest {
  private static final Status STATUS =
      new Status(new BlockId(Hash.ZERO, 2), new BlockId(Hash.ZERO, 1), new Position(7, 3));

  private static final Hello HELLO = new Hello(Hello.VERSION, Hash.ZERO, "", "", List.of());
  private static final Origin LOOPBACK = new Origin("127.0.0.1", "7f0000", true);

  private final End alice = new End();
  private final End bob = new End();

  private static final class End {
    final Identity identity = Identity.random();
    final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
    final Transport transport;

    End() {
      try {
        transport = new Transport(identity, new Address("127.0.0.1", 0), events::add);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    Address address() {
      return new Address("127.0.0.1", transport.port());
    }

    <E extends Event> E next(Class<E> type) throws InterruptedException {
      Event event;
      do {
        event = events.poll(60, TimeUnit.SECONDS);
        // Whether a large message is slow enough for this depends on the machine.
      } while (event instanceof Event.Congested);
      assertThat(event).isInstanceOf(type);
      return type.cast(requireNonNull(event));
    }

    Message read() throws InterruptedException {
      Event.Received received = next(Event.Received.class);
      transport.handled(received);
      return received.message();
    }
  }

  @AfterEach
  void close() {
    alice.transport.close();
    bob.transport.close();
  }

  private PeerId aliceDialsBob() throws InterruptedException {
    alice.transport.dial(bob.address());
    bob.next(Event.Connected.class);
    PeerId peer = alice.next(Event.Connected.class).peer();
    alice.transport.send(peer, HELLO);
    bob.read();
    return peer;
  }

  private static Message bulky(int bytes) {
    return new Transactions(List.of(Transaction.ofContent(new byte[bytes])));
  }

  @Test
  void eachEndLearnsTheOthersIdentity() throws InterruptedException {
    alice.transport.dial(bob.address());

    assertThat(alice.next(Event.Connected.class))
        .isEqualTo(
            new Event.Connected(
                new PeerId(1), bob.identity.key(), LOOPBACK, bob.address(), alice.address()));
    assertThat(bob.next(Event.Connected.class))
        .isEqualTo(
            new Event.Connected(
                new PeerId(1), alice.identity.key(), LOOPBACK, null, bob.address()));
  }

  @Test
  void aPeerThatADialSparesSeesNoNewConnectionAndKeepsItsOld() throws InterruptedException {
    PeerId peer = aliceDialsBob();

    alice.transport.dial(bob.address(), true, Set.of(bob.identity.key()));
    assertThat(alice.next(Event.DialNeedless.class).address()).isEqualTo(bob.address());

    alice.transport.send(peer, STATUS);
    assertThat(bob.read()).isEqualTo(STATUS);
    alice.transport.dial(bob.address(), true, Set.of(Identity.random().key()));
    assertThat(bob.next(Event.Connected.class).peer()).isEqualTo(new PeerId(2));
  }

  @Test
  void anUrgentMessageOvertakesBulkThatThePeerIsSlowToRead() throws InterruptedException {
    PeerId peer = aliceDialsBob();
    Message block = bulky(1 << 20);
    for (int i = 0; i < 32; i++) {
      alice.transport.send(peer, block);
    }
    alice.transport.send(peer, STATUS);

    List<Message> arrived = new ArrayList<>();
    for (int i = 0; i < 33; i++) {
      arrived.add(bob.read());
    }
    assertThat(arrived).containsOnly(block, STATUS).containsOnlyOnce(STATUS);
    assertThat(arrived.indexOf(STATUS)).isLessThan(32);
    assertThat(bob.transport.traffic().receivedBytes(Tag.STATUS)).isEqualTo(STATUS.encode().length);
  }

  @Test
  void aPeerThatDoesNotReadIsDropped() throws InterruptedException {
    PeerId peer = aliceDialsBob();
    Message block = bulky(1 << 20);
    for (int i = 0; i < 100; i++) {
      alice.transport.send(peer, block);
    }

    assertThat(alice.next(Event.Disconnected.class).reason()).contains("does not read");
  }

  @Test
  void largeMessagesThatWaitToBeHandledCountTowardsTheLimitOnBuffers() throws InterruptedException {
    Message large = bulky(24 << 20);
    for (int i = 0; i < 2; i++) {
      alice.transport.send(aliceDialsBob(), large);
      bob.next(Event.Received.class);
    }
    alice.transport.send(aliceDialsBob(), large);

    assertThat(bob.next(Event.Disconnected.class).reason()).contains("buffers ran short");
  }

  @Test
  void strangersThatFillTheirBuffersTakeNothingFromAVettedPeer() throws InterruptedException {
    for (int i = 0; i < 3; i++) {
      alice.transport.send(aliceDialsBob(), bulky(20 << 20));
      bob.next(Event.Received.class);
    }
    PeerId member = aliceDialsBob();
    bob.transport.vet(new PeerId(4), true);
    alice.transport.send(member, bulky(30 << 20));

    assertThat(bob.next(Event.Received.class).peer()).isEqualTo(new PeerId(4));
  }

  @Test
  void aKeyUpdateIsTakenButARunOfThemEndsTheConnection() throws IOException, InterruptedException {
    try (Socket socket = new Socket("127.0.0.1", bob.transport.port())) {
      SSLSocket tls = alice.identity.secure(socket, true);
      tls.startHandshake();
      bob.next(Event.Connected.class);
      // After the first, each of these sends a key update.
      tls.startHandshake();
      byte[] hello = HELLO.encode();
      tls.getOutputStream().write(new byte[] {FrameQueue.END_FLAG, (byte) hello.length, 0});
      tls.getOutputStream().write(hello);
      assertThat(bob.read()).isEqualTo(HELLO);

      var _ =
          catchIOException(() -> {
            for (int i = 0; i < 1000; i++) {
              tls.startHandshake();
            }
          });
      assertThat(bob.next(Event.Disconnected.class).reason()).contains("records with no data");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"secp521r1", "ffdhe8192"})
  void aCallerCannotChooseACostlyKeyExchange(String group) throws IOException {
    try (Socket socket = new Socket("127.0.0.1", bob.transport.port())) {
      SSLSocket tls = alice.identity.secure(socket, true);
      SSLParameters parameters = tls.getSSLParameters();
      parameters.setNamedGroups(new String[] {group});
      tls.setSSLParameters(parameters);

      assertThatIOException().isThrownBy(tls::startHandshake);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0x04010008, flags 4",
    "0x020000, length 0",
    "0x03010008, wrong lane",
    "0x020100c8, tag 200",
    "0x0202000800, left over"
  })
  void aBadFrameOrMessageEndsTheConnection(String bytes, String reason)
      throws InterruptedException {
    alice.transport.sendUnframed(aliceDialsBob(), Hex.decode(bytes));

    assertThat(bob.next(Event.Disconnected.class).reason()).contains(reason);
  }

  @Test
  void aMessageTooLargeForItsLaneEndsTheConnection() throws InterruptedException {
    PeerId peer = aliceDialsBob();
    byte[] unfinishedFrame = Arrays.copyOf(Hex.decode("0x00ffff"), 3 + 65_535);
    for (int i = 0; i < 5; i++) {
      alice.transport.sendUnframed(peer, unfinishedFrame);
    }

    assertThat(bob.next(Event.Disconnected.class).reason()).contains("too large");
  }

  @Test
  void anAnswerIsDecodedOnlyIfAskedForAndThenOnlyIfItWouldNotSwell() throws InterruptedException {
    Body body = new Body(Collections.nCopies(50_000, Transaction.ofContent(new byte[0])));
    ValidatorSet set = new ValidatorSet(List.of(Key.fromBytes(new byte[Key.BYTES])));
    Header header = Header.genesis(ChainParams.preset(0, 6000), set, Hash.ZERO);
    Message bomb = new Blocks(1, Collections.nCopies(2, new Blocks.Item(header, body, null)));
    PeerId peer = aliceDialsBob();
    alice.transport.send(peer, bomb);
    Event.Received unasked = bob.next(Event.Received.class);
    assertThat(unasked.message()).isEqualTo(new Blocks(1, List.of()));
    assertThat(unasked.bytes()).isEqualTo(bomb.encode().length);
    bob.transport.handled(unasked);

    bob.transport.send(unasked.peer(), HELLO);
    bob.transport.send(unasked.peer(), new GetBlocks(1, new GetBlocks.UpFrom(0), 2, true));
    alice.read();
    alice.read();
    alice.transport.send(peer, bomb);
    Event.Disconnected end = bob.next(Event.Disconnected.class);
    assertThat(end.reason()).contains("too many items");
    assertThat(end.garbled()).isTrue();
  }

  @Test
  void aPausedPeerIsNotHeardUntilThePauseIsLifted() throws InterruptedException {
    PeerId peer = aliceDialsBob();
    bob.transport.pause(new PeerId(1), 3_600_000);
    // The pause is only queued. Once a later send has arrived, it has begun.
    bob.transport.send(new PeerId(1), HELLO);
    alice.read();
    alice.transport.send(peer, STATUS);

    assertThat(bob.events.poll(300, TimeUnit.MILLISECONDS)).isNull();
    bob.transport.pause(new PeerId(1), 0);
    assertThat(bob.read()).isEqualTo(STATUS);
  }

  @Test
  void aNameThatWasHeardFromOutsideIsNotDialledIfItIsLoopback() throws InterruptedException {
    alice.transport.dial(new Address("localhost", bob.transport.port()), false, Set.of());

    assertThat(alice.next(Event.DialFailed.class).reason()).contains("private");
  }

  @Test
  void aDialToNobodyFails() throws InterruptedException {
    Address nobody = new Address("127.0.0.1", 1);
    alice.transport.dial(nobody);

    assertThat(alice.next(Event.DialFailed.class).address()).isEqualTo(nobody);
  }

  @Test
  void anIdentityOutlivesTheProcess(@TempDir Path data) throws IOException {
    Key first = Identity.loadOrCreate(data.resolve("identity")).key();

    assertThat(Identity.loadOrCreate(data.resolve("identity")).key()).isEqualTo(first);
    assertThat(Identity.loadOrCreate(data.resolve("other")).key()).isNotEqualTo(first);
  }
}
