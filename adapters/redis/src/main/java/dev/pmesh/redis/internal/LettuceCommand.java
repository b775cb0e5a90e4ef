package dev.pmesh.redis.internal;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.output.CommandOutput;
import io.lettuce.core.protocol.Command;
import io.lettuce.core.protocol.CommandType;
import io.lettuce.core.protocol.CompleteableCommand;
import io.lettuce.core.protocol.RedisCommand;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A command of the guard's own as Lettuce sends it, and the ways between the two's forms. */
final class LettuceCommand extends Command<byte[], byte[], Object>
    implements CompleteableCommand<Object> {
  private final Supplier<byte[][]> wanted;
  private final Consumer<Object> reply;
  private final AtomicBoolean answered = new AtomicBoolean();
  private volatile @Nullable BiConsumer<? super Object, Throwable> listener;

  LettuceCommand(Supplier<byte[][]> wanted, Consumer<Object> reply) {
    super(type(wanted.get()[0]), new Tree());
    this.wanted = wanted;
    this.reply = reply;
  }

  private static CommandType type(byte[] name) {
    return CommandType.valueOf(Session.word(name));
  }

  @Override
  public void encode(ByteBuf out) {
    byte[][] arguments = wanted.get();
    writeCount(out, '*', arguments.length);
    for (byte[] argument : arguments) {
      writeCount(out, '$', argument.length);
      out.ensureWritable(argument.length + 2).writeBytes(argument).writeShort(0x0D0A);
    }
  }

  private static void writeCount(ByteBuf out, char type, int count) {
    out.writeByte(type);
    if (count < 10) {
      out.writeByte('0' + count);
    } else {
      out.writeCharSequence(Integer.toString(count), US_ASCII);
    }
    out.writeShort(0x0D0A);
  }

  @Override
  public void complete() {
    super.complete();
    answer(((Tree) getOutput()).take());
  }

  @Override
  public boolean completeExceptionally(Throwable failure) {
    super.completeExceptionally(failure);
    answer(failure);
    return true;
  }

  @Override
  public void cancel() {
    super.cancel();
    answer(new CancellationException());
  }

  @SuppressWarnings("NullAway") // As a future's listener, it gets null for no failure.
  private void answer(Object outcome) {
    if (answered.compareAndSet(false, true)) {
      BiConsumer<? super Object, Throwable> told = listener;
      if (told != null) {
        told.accept(null, outcome instanceof Throwable failure ? failure : null);
      }
      reply.accept(outcome);
    }
  }

  @Override
  public void onComplete(Consumer<? super Object> action) {
    onComplete((value, failure) -> action.accept(value));
  }

  /** For Lettuce's timeouts, which end their timers so. */
  @Override
  public void onComplete(BiConsumer<? super Object, Throwable> action) {
    BiConsumer<? super Object, Throwable> before = listener;
    listener =
        before == null
            ? action
            : (value, failure) -> {
              before.accept(value, failure);
              action.accept(value, failure);
            };
  }

  /** An application's command, as its codec would have it sent. */
  static byte[][] arguments(RedisCommand<?, ?, ?> command) {
    ByteBuf sent = ByteBufAllocator.DEFAULT.heapBuffer();
    try {
      command.encode(sent);
      byte[][] arguments = new byte[readCount(sent)][];
      for (int i = 0; i < arguments.length; i++) {
        arguments[i] = new byte[readCount(sent)];
        sent.readBytes(arguments[i]).skipBytes(2);
      }
      return arguments;
    } finally {
      sent.release();
    }
  }

  private static int readCount(ByteBuf sent) {
    int count = 0;
    for (byte digit = sent.skipBytes(1).readByte(); digit != '\r'; digit = sent.readByte()) {
      count = count * 10 + digit - '0';
    }
    sent.skipBytes(1);
    return count;
  }

  /** Gives an application's command its reply, in the steps that Lettuce's decoder takes. */
  static void replay(Object reply, CommandOutput<?, ?, ?> output, int depth) {
    if (reply instanceof byte[] bytes) {
      output.set(ByteBuffer.wrap(bytes));
    } else if (reply instanceof ByteBuffer value) {
      output.set(value);
    } else if (reply instanceof Long number) {
      output.set(number.longValue());
    } else if (reply instanceof List<?> items) {
      output.multiArray(items.size());
      items.forEach(item -> replay(item, output, depth + 1));
    } else if (reply instanceof Reply.Failure failure) {
      output.setError(UTF_8.encode(failure.text()));
    } else if (reply == Reply.Nil.ARRAY) {
      output.multiArray(-1);
    } else {
      output.set((ByteBuffer) null);
    }
    output.complete(depth);
  }

  /** Keeps a reply as it is. */
  private static final class Tree extends CommandOutput<byte[], byte[], Object> {
    private @Nullable Deque<List<Object>> open;

    Tree() {
      // Lettuce's decoder passes over the status QUEUED.
      super(ByteArrayCodec.INSTANCE, Reply.Nil.STRING);
    }

    /** The client's listeners get the command next, and must not see what nobody has checked. */
    Object take() {
      Object reply = output;
      output = Reply.Nil.STRING;
      return reply;
    }

    private void add(Object item) {
      if (open == null || open.isEmpty()) {
        output = item;
      } else {
        open.getLast().add(item);
      }
    }

    @Override
    public void set(@Nullable ByteBuffer bytes) {
      add(bytes == null ? Reply.Nil.STRING : codec.decodeValue(bytes));
    }

    @Override
    public void set(long number) {
      add(number);
    }

    @Override
    public void setError(ByteBuffer text) {
      add(new Reply.Failure(decodeString(text)));
    }

    @Override
    public void multi(int count) {
      List<Object> items = new ArrayList<>(Math.max(count, 0));
      add(count < 0 ? Reply.Nil.ARRAY : items);
      if (open == null) {
        open = new ArrayDeque<>(4);
      }
      open.addLast(items);
    }

    @Override
    public void complete(int depth) {
      while (open != null && open.size() > depth) {
        open.removeLast();
      }
    }
  }
}
