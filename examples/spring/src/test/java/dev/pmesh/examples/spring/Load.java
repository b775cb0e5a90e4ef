package dev.pmesh.examples.spring;

import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** Plain HTTP callers who keep asking for one path, behind a balancer that drains an instance. */
final class Load implements AutoCloseable {
  private static final int CALLERS = 3;
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final ScheduledExecutorService callers = Executors.newScheduledThreadPool(CALLERS);
  private final ReadWriteLock balancer = new ReentrantReadWriteLock(true);
  private final List<String> failures = new CopyOnWriteArrayList<>();
  private final AtomicInteger answered = new AtomicInteger();
  private volatile int port;

  Load(String path, String answer) {
    for (int i = 0; i < CALLERS; i++) {
      var unused =
          callers.scheduleWithFixedDelay(() -> ask(path, answer), 0, 150, TimeUnit.MILLISECONDS);
    }
  }

  private void ask(String path, String answer) {
    balancer.readLock().lock();
    try {
      if (port != 0) {
        String got = get(path);
        if (!got.equals("200 " + answer)) {
          failures.add(got);
        }
        answered.incrementAndGet();
      }
    } finally {
      balancer.readLock().unlock();
    }
  }

  /** Returns once no request is left at any other port, and this one has answered some more. */
  void moveTo(int next) {
    balancer.writeLock().lock();
    try {
      port = next;
    } finally {
      balancer.writeLock().unlock();
    }
    int before = answered();
    await().atMost(PATIENCE).until(() -> answered() >= before + 30);
  }

  /** The status and the body, or the failure. */
  String get(String path) {
    return get(port, path);
  }

  /** The same, past the balancer. */
  String get(int instance, String path) {
    URI uri = URI.create("http://127.0.0.1:" + instance + path);
    try {
      var response =
          client.send(
              HttpRequest.newBuilder(uri).timeout(PATIENCE).build(), BodyHandlers.ofString());
      return response.statusCode() + " " + response.body();
    } catch (IOException | InterruptedException e) {
      return e.toString();
    }
  }

  int answered() {
    return answered.get();
  }

  List<String> failures() {
    return failures;
  }

  @Override
  public void close() {
    callers.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(callers);
  }
}
