package dev.pmesh.control.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.SettableFuture;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.internal.link.Failover;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import io.grpc.Status;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The calls are stand-ins, so nothing connects. */
class HedgedCallTest {
  private static final Duration FOREVER = Duration.ofHours(1);
  private static final String FIRST = "127.0.0.1:1";
  private static final String SECOND = "127.0.0.1:2";

  private final List<String> asked = new ArrayList<>();
  private final SettableFuture<String> firsts = SettableFuture.create();
  private Channels channels;
  private Failover nodes;

  @BeforeEach
  void start(@TempDir Path dir) {
    channels =
        new Channels(
            Authority.open(dir.resolve("ca"))
                .issue(new Identity(Role.SERVICE, "s"), dir.resolve("s")));
    nodes = new Failover(channels, () -> List.of(FIRST, SECOND));
  }

  @AfterEach
  void stop() {
    channels.close();
  }

  @Test
  void aPromptNodeIsTheOnlyOneAsked() {
    firsts.set("first");
    assertThat(call(SettableFuture::create)).isEqualTo("first");
    assertThat(asked).containsExactly(FIRST);
  }

  @Test
  void aSilentNodeIsOvertakenAndThenLeftAlone() {
    assertThat(call(() -> Futures.immediateFuture("second"))).isEqualTo("second");
    assertThat(firsts).isCancelled();
    assertThat(call(() -> Futures.immediateFuture("again"))).isEqualTo("again");
    assertThat(asked).containsExactly(FIRST, SECOND, SECOND);
  }

  @Test
  void aSlowNodesAnswerCountsThoughTheNextIsDown() {
    String answer =
        call(
            () -> {
              firsts.setFuture(
                  Futures.submit(
                      () -> "first", CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS)));
              return Futures.immediateFailedFuture(Status.UNAVAILABLE.asRuntimeException());
            });
    assertThat(answer).isEqualTo("first");
    assertThat(asked).containsExactly(FIRST, SECOND);
  }

  @Test
  void aRejectionEndsTheCall() {
    assertThatThrownBy(
            () ->
                call(
                    () ->
                        Futures.immediateFailedFuture(
                            Status.PERMISSION_DENIED.asRuntimeException())))
        .hasMessageContaining("PERMISSION_DENIED");
    assertThat(firsts).isCancelled();
  }

  @Test
  void callsThatRunOutOfPatienceGoOnToTheNodesNotYetAsked() {
    List<String> six = IntStream.rangeClosed(1, 6).mapToObj(port -> "127.0.0.1:" + port).toList();
    Failover cells = new Failover(channels, () -> six);
    Supplier<String> once =
        () ->
            cells.callHedged(
                FOREVER,
                Duration.ZERO,
                (node, deadline) -> {
                  asked.add(node.authority());
                  int index = six.indexOf(node.authority());
                  if (index == 1) {
                    firsts.setException(Status.DEADLINE_EXCEEDED.asRuntimeException());
                  }
                  return switch (index) {
                    case 0, 1 -> firsts;
                    case 2 -> SettableFuture.create();
                    default -> Futures.immediateFuture("answer");
                  };
                });

    assertThatThrownBy(once::get).hasMessageContaining("UNAVAILABLE");
    assertThat(once.get()).isEqualTo("answer");
    assertThat(asked).isEqualTo(six.subList(0, 4));
  }

  @Test
  void aWatchedCallStaysWithASlowNodeAndLeavesOneThatFallsSilent() {
    AtomicInteger probes = new AtomicInteger();
    String answer =
        nodes.callWatched(
            FOREVER,
            FOREVER,
            (node, deadline) -> {
              asked.add(node.authority() + " after " + probes);
              return node.authority().equals(FIRST) ? firsts : Futures.immediateFuture("second");
            },
            (node, deadline) ->
                node.authority().equals(FIRST) && probes.incrementAndGet() > 1
                    ? SettableFuture.<String>create()
                    : Futures.immediateFuture("well"));
    assertThat(answer).isEqualTo("second");
    assertThat(asked).containsExactly(FIRST + " after 0", SECOND + " after 2");
    assertThat(firsts).isCancelled();
  }

  /** The first is lost for good, and the second fails or is lost as it takes the call. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Timeout(20)
  void aWatchedCallNeverGoesBackToWaitingForALostNode(boolean secondFails) {
    String third = "127.0.0.1:3";
    Failover three = new Failover(channels, () -> List.of(FIRST, SECOND, third));
    String answer =
        three.callWatched(
            FOREVER,
            FOREVER,
            (node, deadline) -> {
              asked.add(node.authority());
              if (node.authority().equals(third)) {
                return Futures.immediateFuture("third");
              }
              return secondFails && node.authority().equals(SECOND)
                  ? Futures.<String>immediateFailedFuture(Status.UNAVAILABLE.asRuntimeException())
                  : SettableFuture.<String>create();
            },
            (node, deadline) ->
                asked.contains(node.authority())
                    ? SettableFuture.<String>create()
                    : Futures.immediateFuture("well"));
    assertThat(answer).isEqualTo("third");
    assertThat(asked).startsWith(FIRST, SECOND).endsWith(third).containsOnlyOnce(FIRST);
  }

  private String call(Supplier<ListenableFuture<String>> seconds) {
    return nodes.callHedged(
        FOREVER,
        FOREVER,
        (node, deadline) -> {
          asked.add(node.authority());
          return node.authority().equals(FIRST) ? firsts : seconds.get();
        });
  }
}
