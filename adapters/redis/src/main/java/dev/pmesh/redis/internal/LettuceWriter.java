package dev.pmesh.redis.internal;

import static java.util.Objects.requireNonNull;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import io.lettuce.core.RedisChannelWriter;
import io.lettuce.core.RedisException;
import io.lettuce.core.output.CommandOutput;
import io.lettuce.core.protocol.ConnectionFacade;
import io.lettuce.core.protocol.RedisCommand;
import io.lettuce.core.protocol.TransactionalCommand;
import io.lettuce.core.resource.ClientResources;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a Lettuce connection and its endpoint, so that it sees the commands of the
 * blocking, asynchronous and reactive interfaces alike. Callers check their own commands, and one
 * event loop dispatches all that have gathered.
 */
final class LettuceWriter implements RedisChannelWriter {
  private final RedisChannelWriter endpoint;
  private final Session session;
  private final Dispatcher dispatcher;

  /** That of the connection's first channel. */
  private volatile @Nullable EventExecutor loop;

  /** Only the loop uses it. */
  private List<RedisCommand<byte[], byte[], ?>> unsent = new ArrayList<>();

  // This object's lock guards these.
  private List<Call> given = new ArrayList<>();
  private List<RedisCommand<?, ?, ?>> queued = new ArrayList<>();
  private boolean scheduled;
  private boolean autoFlush = true;

  LettuceWriter(Keyspaces keyspaces, RedisChannelWriter endpoint) {
    this.endpoint = endpoint;
    this.session = new Session(keyspaces);
    this.dispatcher = new Dispatcher(keyspaces.boundary, this::send);
  }

  void runOn(EventExecutor first) {
    if (loop == null) {
      loop = first;
    }
  }

  /** Gives an {@link IllegalStateException} if the server cannot be guarded. */
  CompletableFuture<Object> verify() {
    CompletableFuture<Object> outcome = new CompletableFuture<>();
    Call check = Dispatcher.verification();
    check.whenFinished(same -> outcome.complete(same.deliver()));
    give(check);
    return outcome;
  }

  @Override
  public <K, V, T> RedisCommand<K, V, T> write(RedisCommand<K, V, T> command) {
    boolean wasOpen = session.isInTransaction();
    Call call;
    try {
      call = session.begin(LettuceCommand.arguments(command));
    } catch (RuntimeException unencodable) {
      command.completeExceptionally(unencodable);
      return command;
    }
    List<RedisCommand<?, ?, ?>> members =
        wasOpen && !session.isInTransaction() ? takeQueued() : List.of();
    if (!call.isFinished()) {
      call.givenUp = command::isDone;
      call.whenFinished(same -> show(same, command, members));
      give(call);
    } else if (command instanceof TransactionalCommand && call.deliver() instanceof byte[]) {
      synchronized (this) {
        queued.add(command);
      }
      command.complete(); // It completes a second time with EXEC.
    } else {
      show(call, command, members);
    }
    return command;
  }

  @Override
  public <K, V> Collection<RedisCommand<K, V, ?>> write(
      Collection<? extends RedisCommand<K, V, ?>> commands) {
    commands.forEach(this::write);
    return List.copyOf(commands);
  }

  private synchronized List<RedisCommand<?, ?, ?>> takeQueued() {
    List<RedisCommand<?, ?, ?>> all = queued;
    queued = new ArrayList<>();
    return all;
  }

  /** Takes the commands of the transaction that this one ends. */
  private void show(Call call, RedisCommand<?, ?, ?> command, List<RedisCommand<?, ?, ?>> members) {
    if (command.isDone()) {
      return; // Its caller has given up, and learns nothing.
    }
    Object reply = call.deliver();
    if (reply instanceof Denied denied) {
      var unused =
          denied
              .denial
              .settled()
              .thenAcceptAsync(
                  failure -> complete(call.zone, command, members, failure),
                  getClientResources().eventExecutorGroup());
    } else {
      complete(call.zone, command, members, reply);
    }
  }

  private static void complete(
      @Nullable Zone zone,
      RedisCommand<?, ?, ?> command,
      List<RedisCommand<?, ?, ?>> members,
      Object reply) {
    // The future, and whatever runs on it, gets the zone's label.
    try (Scope scope = zone == null ? null : zone.bind()) {
      try {
        if (reply instanceof Throwable failure) {
          fail(command, members, failure);
          return;
        }
        CommandOutput<?, ?, ?> output = command.getOutput();
        if (output != null) {
          LettuceCommand.replay(reply, output, 0);
        }
        command.complete();
      } catch (RuntimeException undecodable) {
        fail(command, members, undecodable);
      }
    }
  }

  private static void fail(
      RedisCommand<?, ?, ?> command, List<RedisCommand<?, ?, ?>> members, Throwable failure) {
    members.forEach(member -> member.completeExceptionally(failure));
    command.completeExceptionally(failure);
  }

  private void give(Call call) {
    synchronized (this) {
      given.add(call);
      if (scheduled || !autoFlush) {
        return;
      }
      scheduled = true;
    }
    schedule();
  }

  private void schedule() {
    try {
      requireNonNull(loop).execute(this::dispatch);
    } catch (RejectedExecutionException shutDown) {
      takeGiven().forEach(call -> call.finish(new RedisException("Connection is closed")));
    }
  }

  private synchronized List<Call> takeGiven() {
    List<Call> all = given;
    given = new ArrayList<>();
    scheduled = false;
    return all;
  }

  private void dispatch() {
    takeGiven().forEach(dispatcher::add);
    dispatcher.drain();
    flush();
  }

  private void send(Supplier<byte[][]> command, Consumer<Object> next) {
    unsent.add(new LettuceCommand(command, reply -> onLoop(next, reply)));
  }

  private void onLoop(Consumer<Object> next, Object reply) {
    EventExecutor own = requireNonNull(loop);
    if (own.inEventLoop() || own.isShuttingDown()) {
      next.accept(reply);
      flush();
    } else {
      own.execute(() -> onLoop(next, reply));
    }
  }

  private void flush() {
    if (unsent.isEmpty()) {
      return;
    }
    List<RedisCommand<byte[], byte[], ?>> commands = unsent;
    unsent = new ArrayList<>();
    try {
      if (commands.size() == 1) {
        endpoint.write(commands.get(0));
      } else {
        endpoint.write(commands);
      }
    } catch (RuntimeException refused) {
      commands.forEach(command -> command.completeExceptionally(refused));
    }
  }

  @Override
  public synchronized void setAutoFlushCommands(boolean flushes) {
    autoFlush = flushes;
  }

  @Override
  public void flushCommands() {
    schedule();
  }

  @Override
  public void close() {
    closeAsync().join();
  }

  /** What was given before still goes to the endpoint, which fails it if it is too late. */
  @Override
  public CompletableFuture<Void> closeAsync() {
    EventExecutor own = loop;
    if (own == null || own.isShuttingDown()) {
      return endpoint.closeAsync();
    }
    return CompletableFuture.runAsync(this::dispatch, own)
        .thenCompose(sent -> endpoint.closeAsync());
  }

  @Override
  public void setConnectionFacade(ConnectionFacade connection) {
    endpoint.setConnectionFacade(connection);
  }

  @Override
  public ClientResources getClientResources() {
    return endpoint.getClientResources();
  }
}
