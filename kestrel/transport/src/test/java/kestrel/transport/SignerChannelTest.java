package kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import kestrel.crypto.Key;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.wire.Address;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SignerChannelTest {
  private final Identity signer = Identity.random();
  private final Identity node = Identity.random();
  private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private ChainParams params = ChainParams.preset(0, 60_000);

  SignerChannelTest() throws IOException {}

  @AfterEach
  void close() throws IOException {
    listener.close();
  }

  @Test
  void aMessageOfSeveralFramesArrivesWhole() throws Exception {
    SignerMessage large = new SignerMessage.Tried(1, Collections.nCopies(240_000, true));
    Future<SignerChannel> accepted = accept();
    try (SignerChannel near = dial(node, signer.key());
        SignerChannel far = accepted.get()) {
      near.send(large);
      assertThat(far.receive(1, 1 << 25)).containsExactly(large);
    }
  }

  @Test
  void eitherEndGivesUpAConnectionThatBringsNothing() throws Exception {
    params = ChainParams.preset(0, 60);
    Future<SignerChannel> accepted = accept();
    try (SignerChannel near = dial(node, signer.key());
        SignerChannel far = accepted.get()) {
      assertThatThrownBy(() -> far.receive(1, 1)).isInstanceOf(SocketTimeoutException.class);
      assertThatThrownBy(() -> near.receive(1, 1)).isInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void aSignerRefusesANodeThatItDoesNotList() throws Exception {
    Future<SignerChannel> accepted = accept();
    try (var _ = dial(Identity.random(), signer.key())) {
      assertThatThrownBy(accepted::get).hasMessageContaining("not in the settings");
    }
  }

  @Test
  void aSignerRefusesItsOwnNodeWhenThatCallsForAPeer() throws Exception {
    Future<SignerChannel> accepted = accept();
    try (Socket socket = new Socket(listener.getInetAddress(), listener.getLocalPort())) {
      node.secure(socket, true).startHandshake();
      assertThatThrownBy(accepted::get).hasMessageContaining("called for a peer");
    }
  }

  @Test
  void aCertificateThatOverflowsTheStackIsRefusedLikeAnyOther() throws Exception {
    Future<SignerChannel> accepted = accept();
    try (Socket socket = new Socket(listener.getInetAddress(), listener.getLocalPort())) {
      NestedCertificate.showOn(socket);
      assertThatThrownBy(accepted::get).hasCauseInstanceOf(IOException.class);
    }
  }

  @Test
  void aNodeRefusesAnotherSigner() {
    var _ = accept();
    assertThatThrownBy(() -> dial(node, node.key())).hasMessageContaining("not in the settings");
  }

  private SignerChannel dial(Identity own, Key pinned) throws IOException {
    return SignerChannel.dial(
        own, new Address("127.0.0.1", listener.getLocalPort()), pinned, params);
  }

  private Future<SignerChannel> accept() {
    FutureTask<SignerChannel> task =
        new FutureTask<>(() -> {
          Socket socket = listener.accept();
          return SignerChannel.accept(signer, socket, List.of(node.key()), params);
        });
    // Small enough to overflow whether or not the JDK's parser has been compiled.
    Thread.ofPlatform().daemon().stackSize(192 << 10).start(task);
    return task;
  }
}
