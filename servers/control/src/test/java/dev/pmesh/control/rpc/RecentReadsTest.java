package dev.pmesh.control.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.pmesh.protocol.wire.RegistryReply;
import dev.pmesh.protocol.wire.RegistryRequest;
import java.io.IOException;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RecentReadsTest {
  private static final int READ_MILLIS = 100;

  private long millis;
  private boolean down;
  private final RecentReads reads = new RecentReads(this::roots, () -> millis * 1_000_000);

  @Test
  void anAnswerIsAsOldAsTheStartOfItsRead() throws IOException {
    assertThat(get("a", 250)).isEqualTo("a at 0");
    millis = 250;
    assertThat(get("a", 250)).isEqualTo("a at 0");
    millis = 251;
    assertThat(get("a", 250)).isEqualTo("a at 251");
  }

  @Test
  void anotherKeyOrAStricterCallerGetsAReadOfItsOwn() throws IOException {
    assertThat(get("a", 1000)).isEqualTo("a at 0");
    assertThat(get("b", 1000)).isEqualTo("b at 100");
    assertThat(get("a", 0)).isEqualTo("a at 200");
    assertThat(get("a", 10)).isEqualTo("a at 300");
  }

  @Test
  void aFailureIsNotKept() throws IOException {
    down = true;
    assertThatThrownBy(() -> get("a", 250)).isInstanceOf(IOException.class).hasMessage("no leader");
    down = false;
    assertThat(get("a", 250)).isEqualTo("a at 0");
  }

  /** As when every guard has a new version of the policy. */
  @Test
  void aCrowdThatAllowsNoAgeSharesReadsThatBeginAfterEachCall() throws Exception {
    int crowd = 200;
    AtomicLong begun = new AtomicLong();
    var shared =
        new RecentReads(
            request -> RegistryReply.newBuilder().setAnnouncement(begun.incrementAndGet()).build(),
            System::nanoTime);
    var get = RegistryRequest.newBuilder().setKey("a").setGet(Empty.getDefaultInstance()).build();
    CyclicBarrier together = new CyclicBarrier(crowd);
    Callable<Boolean> caller =
        () -> {
          together.await();
          long before = begun.get();
          return shared.call(get).getAnnouncement() > before;
        };

    ExecutorService pool = Executors.newFixedThreadPool(crowd);
    try {
      for (Future<Boolean> fresh : pool.invokeAll(Collections.nCopies(crowd, caller))) {
        assertThat(fresh.get()).isTrue();
      }
    } finally {
      pool.shutdown();
    }
    assertThat(begun).hasValueLessThan(crowd);
  }

  private String get(String key, int maxAgeMillis) throws IOException {
    var request = RegistryRequest.newBuilder().setKey(key).setGet(Empty.getDefaultInstance());
    return reads.call(request.setMaxAgeMillis(maxAgeMillis).build()).getValue().toStringUtf8();
  }

  private RegistryReply roots(RegistryRequest request) throws IOException {
    assertThat(request.getMaxAgeMillis()).isZero();
    if (down) {
      throw new IOException("no leader");
    }
    String value = request.getKey() + " at " + millis;
    millis += READ_MILLIS;
    return RegistryReply.newBuilder().setValue(ByteString.copyFromUtf8(value)).build();
  }
}
