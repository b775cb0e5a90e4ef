package dev.pmesh.redis.internal;

import com.google.common.base.Throwables;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Agent;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.Connection;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.args.Rawable;
import redis.clients.jedis.commands.ProtocolCommand;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisException;

/** Every command of Jedis passes {@link #sendCommand}, and every reply the method that reads. */
public final class JedisConnection extends Connection {
  private final Keyspaces keyspaces;
  private final Deque<Call> unread = new ArrayDeque<>();
  private final Deque<Consumer<Object>> sent = new ArrayDeque<>();
  private Session session;
  private Dispatcher dispatcher;
  private boolean unflushed;

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Raw(byte[] getRaw) implements ProtocolCommand {}

  public JedisConnection(Keyspaces keyspaces, Connection.Builder settings) {
    super(settings);
    this.keyspaces = keyspaces;
    this.session = new Session(keyspaces);
    this.dispatcher = new Dispatcher(keyspaces.boundary, this::write);
  }

  @Override
  protected void initializeFromClientConfig(JedisClientConfig config) {
    try {
      super.initializeFromClientConfig(config);
    } catch (JedisException e) {
      String error = String.valueOf(Throwables.getRootCause(e).getMessage());
      throw error.startsWith("ERR unknown command")
          ? new IllegalStateException(ServerCheck.ofHello(new Reply.Failure(error)))
          : e;
    }
    Call check = Dispatcher.verification();
    dispatcher.add(check);
    // After any other failure, the first command with data is checked again.
    if (await(check) instanceof IllegalStateException unfit) {
      disconnect();
      throw unfit;
    }
  }

  @Override
  public void connect() {
    if (isConnected()) {
      return;
    }
    unread.clear();
    sent.clear();
    session = new Session(keyspaces);
    dispatcher = new Dispatcher(keyspaces.boundary, this::write);
    Runnable end = Agent.ownSocketsUntilRun();
    try {
      super.connect();
    } finally {
      end.run();
    }
  }

  /** A command that is denied here is never sent, and has no reply. */
  @Override
  public void sendCommand(CommandArguments command) {
    connect();
    byte[][] arguments = new byte[command.size()][];
    for (int i = 0; i < arguments.length; i++) {
      arguments[i] = command.get(i).getRaw();
    }
    Call call = session.begin(arguments);
    if (!call.isFinished()) {
      dispatcher.add(call);
      if (call.zone == null) {
        dispatcher.drain(); // Jedis wipes a password as soon as this returns.
      }
    } else if (call.deliver() instanceof RuntimeException denied) {
      throw settled(denied);
    }
    unread.add(call);
  }

  private void write(Supplier<byte[][]> wanted, Consumer<Object> reply) {
    byte[][] command = wanted.get();
    CommandArguments arguments = new CommandArguments(new Raw(command[0]));
    for (int i = 1; i < command.length; i++) {
      arguments.add((Rawable) new Raw(command[i]));
    }
    if (!isConnected()) {
      throw new JedisConnectionException("the connection is closed");
    }
    super.sendCommand(arguments);
    sent.add(reply);
    unflushed = true;
  }

  @Override
  protected void flush() {
    dispatcher.drain();
    unflushed = false;
    super.flush();
  }

  private Object await(Call call) {
    dispatcher.drain();
    while (!call.isFinished()) {
      if (unflushed) {
        flush();
      }
      Object reply;
      try {
        reply = super.readProtocolWithCheckingBroken();
      } catch (JedisDataException error) {
        reply = error;
      }
      sent.removeFirst().accept(fromJedis(reply));
    }
    return call.deliver();
  }

  @Override
  protected @Nullable Object readProtocolWithCheckingBroken() {
    Call call = unread.pollFirst();
    if (call == null) {
      throw new JedisException("no command waits for a reply");
    }
    Object reply = await(call);
    if (reply instanceof RuntimeException denied) {
      throw settled(denied);
    }
    if (call.zone != null && !Agent.isInZone(call.zone)) {
      // Another request has filled the pipeline.
      Zone reader = keyspaces.boundary.zone();
      reader.join(call.zone.label(), "a Redis pipeline");
    }
    Object shown = toJedis(reply);
    if (shown instanceof JedisDataException error) {
      throw error;
    }
    return shown;
  }

  /** In a pipeline, a denial is the cause of its own command's error. */
  @Override
  public List<Object> getMany(int count) {
    flush();
    List<Object> replies = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      try {
        replies.add(readProtocolWithCheckingBroken());
      } catch (JedisDataException error) {
        replies.add(error);
      } catch (FlowException denied) {
        replies.add(new JedisDataException(denied.getMessage(), denied));
      }
    }
    return replies;
  }

  private static RuntimeException settled(RuntimeException failure) {
    return failure instanceof Denied denied ? denied.denial.await() : failure;
  }

  private static Object fromJedis(@Nullable Object reply) {
    if (reply instanceof List<?> items) {
      List<Object> all = new ArrayList<>(items.size());
      items.forEach(item -> all.add(fromJedis(item)));
      return all;
    }
    return reply instanceof JedisDataException error
        ? new Reply.Failure(String.valueOf(error.getMessage()), error)
        : reply == null ? Reply.Nil.STRING : reply;
  }

  private static @Nullable Object toJedis(Object reply) {
    if (reply instanceof List<?> items) {
      List<@Nullable Object> all = new ArrayList<>(items.size());
      items.forEach(item -> all.add(toJedis(item)));
      return all;
    } else if (reply instanceof ByteBuffer value) {
      byte[] bytes = new byte[value.remaining()];
      value.get(bytes);
      return bytes;
    } else if (reply instanceof Reply.Failure failure) {
      return failure.thrown() == null ? new JedisDataException(failure.text()) : failure.thrown();
    }
    return reply instanceof Reply.Nil ? null : reply;
  }
}
