package dev.pmesh.redis.internal;

import static java.util.Objects.requireNonNull;

import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.redis.internal.Command.Way;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Sends one connection's calls in their order, on one thread at a time. The script may send a call
 * back, so nothing follows it until it has answered. The calls that have gathered by then share the
 * next script.
 */
final class Dispatcher {
  private static final int BATCH = 256;
  private static final int MOST_ATTEMPTS = 100;
  private static final long FULL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final byte[][] HELLO = {Reply.of("HELLO")};
  private static final byte[][] PING = {Reply.of("PING")};
  private static final byte[][] UNWATCH = {Reply.of("UNWATCH")};

  /** A client's way to its server. */
  interface Wire {
    /**
     * Gives the reply or an exception later, on the dispatcher's thread. It asks for the command
     * whenever it writes that to a socket, which may be after an outage.
     */
    void send(Supplier<byte[][]> command, Consumer<Object> reply);

    default void send(byte[][] command, Consumer<Object> reply) {
      send(() -> command, reply);
    }
  }

  private final Boundary boundary;
  private final Wire wire;
  private final Deque<Call> waiting = new ArrayDeque<>();
  private boolean busy;
  private boolean verified;
  private boolean watching;

  /** How many calls have been sent that could change what a read finds. */
  private long changes;

  /** A server whose memory is full queues no command, so until then the script reads. */
  private long fullUntil = System.nanoTime();

  Dispatcher(Boundary boundary, Wire wire) {
    this.boundary = boundary;
    this.wire = wire;
  }

  /** A call that fails if the server cannot be guarded. The first with data is checked anyway. */
  static Call verification() {
    return new Call(null, null);
  }

  /** Sends it now if it can go by itself, and otherwise at a later {@link #drain}. */
  void add(Call call) {
    if (verified && !busy && waiting.isEmpty() && goesAlone(call)) {
      sendAlone(call);
    } else {
      waiting.add(call);
    }
  }

  void drain() {
    while (!busy && !waiting.isEmpty()) {
      Call next = waiting.getFirst();
      if (!verified && (next.zone != null || next.direct == null)) {
        verify();
      } else if (goesAlone(next)) {
        sendAlone(waiting.removeFirst());
      } else if (next instanceof KeyCall) {
        sendBatch();
      } else if (waiting.removeFirst() instanceof Transaction whole) {
        begin(whole);
      } else {
        next.finish(Reply.of("OK"));
      }
    }
  }

  private boolean goesAlone(Call call) {
    return call.direct != null
        || (!watching
            && call instanceof KeyCall read
            && read.collection != null
            && System.nanoTime() - fullUntil >= 0);
  }

  private void sendAlone(Call call) {
    if (call instanceof KeyCall read && read.collection != null) {
      long before = changes;
      CollectionRead.send(wire, read, read.collection, trouble -> refused(read, before, trouble));
      return;
    }
    count(call);
    byte[][] command = requireNonNull(call.direct);
    if (call instanceof KeyCall) {
      wire.send(() -> call.givenUp.getAsBoolean() ? PING : command, call::finish);
      return;
    }
    String name = Session.word(command[0]);
    watching = name.equals("WATCH") || (watching && !name.equals("UNWATCH"));
    wire.send(command, call::finish);
  }

  private void count(Call call) {
    if (!(call instanceof KeyCall known && (known.way == Way.GET || known.way == Way.READ))) {
      changes++;
    }
  }

  /** The script takes the read over, unless a later change has gone ahead of it. */
  private void refused(KeyCall read, long changesBefore, Object trouble) {
    boolean full = Reply.fails(trouble, "OOM");
    if (full) {
      fullUntil = System.nanoTime() + FULL_NANOS;
    }
    if (full && changes == changesBefore) {
      waiting.addFirst(read);
      drain();
    } else {
      read.finish(trouble);
    }
  }

  /** Nothing else is sent until the reply has been handled. */
  private void exchange(Supplier<byte[][]> command, Consumer<Object> next) {
    busy = true;
    wire.send(
        command,
        reply -> {
          busy = false;
          next.accept(reply);
          drain();
        });
  }

  private void script(byte[] mode, List<KeyCall> calls, Consumer<Object> next) {
    byte[][] command = Script.command(mode, calls);
    exchange(
        () -> Script.stillWanted(command, calls),
        reply -> {
          if (Reply.fails(reply, "NOSCRIPT")) {
            exchange(() -> Script.withText(Script.stillWanted(command, calls)), next);
          } else {
            next.accept(reply);
          }
        });
  }

  private void verify() {
    exchange(
        () -> HELLO,
        hello -> {
          String cause = ServerCheck.ofHello(hello);
          if (cause != null || Reply.isTrouble(hello)) {
            waiting.removeFirst().finish(cause == null ? hello : new IllegalStateException(cause));
            return;
          }
          script(
              Script.LOOK,
              List.of(),
              reply -> {
                String why = ServerCheck.ofScript(reply);
                verified = !Reply.isTrouble(reply);
                if (!verified) {
                  waiting
                      .removeFirst()
                      .finish(why == null ? reply : new IllegalStateException(why));
                }
              });
        });
  }

  private void sendBatch() {
    List<KeyCall> batch = new ArrayList<>();
    while (batch.size() < BATCH
        && waiting.peekFirst() instanceof KeyCall call
        && call.fitsTheScript()) {
      batch.add(call);
      count(call);
      waiting.removeFirst();
    }
    script(Script.PIPELINE, batch, reply -> settle(batch, reply));
  }

  private void settle(List<KeyCall> batch, Object reply) {
    if (!(reply instanceof List<?> answer)) {
      batch.forEach(call -> call.finish(reply));
      return;
    }
    int done = Script.done(answer);
    List<KeyCall> again = new ArrayList<>();
    Set<ByteBuffer> replaced = new HashSet<>();
    for (int i = 0; i < batch.size(); i++) {
      KeyCall call = batch.get(i);
      Object result = Script.take(answer, i, call);
      if (i < done) {
        call.finish(result);
      } else if (replan(call, i == done, replaced)) {
        again.add(call);
      }
    }
    for (int i = again.size() - 1; i >= 0; i--) {
      waiting.addFirst(again.get(i));
    }
  }

  /**
   * Whether a call that has not run is to go again.
   *
   * @param replaced the keys whose states the calls before it will outdate
   */
  private boolean replan(KeyCall call, boolean first, Set<ByteBuffer> replaced) {
    call.scripted = false;
    boolean outdates = call.way == Way.SET || call.way == Way.DELETE || call.way == Way.MOVE;
    for (Key key : call.keys) {
      if (!call.mayBounce() || replaced.contains(call.nameOf(key))) {
        key.state = Key.UNSEEN;
      }
    }
    try {
      if (first && ++call.attempts > MOST_ATTEMPTS) {
        throw contended();
      } else if (call.mayBounce()) {
        call.replan();
      }
    } catch (RuntimeException denied) {
      call.finish(denied);
      return false;
    }
    if (outdates) {
      call.keys.forEach(key -> replaced.add(call.nameOf(key)));
    }
    return true;
  }

  private RefusedException contended() {
    return boundary.refusal(
        RefusedException.Reason.OVERLOAD, "other writers keep changing a Redis key's label");
  }

  private void begin(Transaction whole) {
    count(whole);
    whole.calls.forEach(call -> call.givenUp = whole.givenUp);
    if (whole.watched == null) {
      attempt(whole, 1);
      return;
    }
    watching = false;
    // EXEC ends the watch, so there is only one attempt, and it needs the keys' states.
    script(
        Script.LOOK,
        whole.calls,
        reply -> {
          if (replan(whole, reply)) {
            attemptWatched(whole);
          } else {
            wire.send(UNWATCH, ignored -> {});
          }
        });
  }

  private void attempt(Transaction whole, int attempt) {
    script(
        Script.ATOMIC,
        whole.calls,
        reply -> {
          if (hasRun(whole, reply)) {
            whole.finish(take(whole, (List<?>) reply));
          } else if (attempt == MOST_ATTEMPTS) {
            whole.finish(contended());
          } else if (replan(whole, reply)) {
            attempt(whole, attempt + 1);
          }
        });
  }

  private void attemptWatched(Transaction whole) {
    wire.send(CollectionRead.MULTI, ignored -> {});
    byte[][] command = Script.withText(Script.command(Script.ATOMIC, whole.calls));
    wire.send(() -> Script.stillWanted(command, whole.calls), ignored -> {});
    exchange(
        () -> CollectionRead.EXEC,
        executed -> {
          Object reply = executed instanceof List<?> one ? one.get(0) : executed;
          if (hasRun(whole, reply)) {
            whole.finish(take(whole, (List<?>) reply));
          } else if (Reply.isTrouble(reply)) {
            whole.finish(reply);
          } else {
            abort(whole);
          }
        });
  }

  /** That it did not run tells of whoever has written the keys since. */
  private void abort(Transaction whole) {
    script(
        Script.LOOK,
        whole.calls,
        reply -> {
          if (reply instanceof List<?> answer) {
            var unused = take(whole, answer);
          }
          whole.finish(Reply.isTrouble(reply) ? reply : Reply.Nil.ARRAY);
        });
  }

  private static boolean hasRun(Transaction whole, Object reply) {
    return reply instanceof List<?> answer && Script.done(answer) == whole.calls.size();
  }

  private static List<Object> take(Transaction whole, List<?> answer) {
    List<Object> replies = new ArrayList<>();
    for (int i = 0; i < whole.calls.size(); i++) {
      replies.add(Script.take(answer, i, whole.calls.get(i)));
    }
    return replies;
  }

  /** Whether it is to go on. If not, it is finished. */
  private static boolean replan(Transaction whole, Object reply) {
    if (!(reply instanceof List<?> answer)) {
      whole.finish(reply);
      return false;
    }
    var unused = take(whole, answer);
    try {
      whole.plan();
      return true;
    } catch (RuntimeException denied) {
      whole.finish(denied);
      return false;
    }
  }
}
