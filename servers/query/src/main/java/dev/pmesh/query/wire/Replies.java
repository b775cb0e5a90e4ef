package dev.pmesh.query.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Messages to a client, gathered until they are sent. For one thread. */
public final class Replies {
  private ByteBuf buffer = Unpooled.buffer();
  private int start;

  /** One column of a result. Its table and its position there are 0 if it is computed. */
  public record Column(
      String name, int table, int position, int oid, int size, int modifier, boolean binary) {}

  /** The messages that have no fields. */
  public enum Signal {
    PARSED('1'),
    BOUND('2'),
    CLOSED('3'),
    NO_DATA('n'),
    EMPTY_QUERY('I'),
    COPY_DONE('c'),
    SUSPENDED('s');

    private final char type;

    Signal(char type) {
      this.type = type;
    }
  }

  public void signal(Signal signal) {
    begin(signal.type);
    end();
  }

  /** Answers a client that asked for a newer minor version, or for protocol options. */
  public void onlyVersion30(List<String> unknownOptions) {
    begin('v').writeInt(3 << 16).writeInt(unknownOptions.size());
    unknownOptions.forEach(this::string);
    end();
  }

  public void authenticated(int processId, int secret) {
    begin('R').writeInt(0);
    end();
    begin('K').writeInt(processId).writeInt(secret);
    end();
  }

  public void status(String name, String value) {
    begin('S');
    string(name);
    string(value);
    end();
  }

  public void ready(char transactionStatus) {
    begin('Z').writeByte(transactionStatus);
    end();
  }

  public void parameters(List<Integer> oids) {
    begin('t').writeShort(oids.size());
    oids.forEach(buffer::writeInt);
    end();
  }

  public void columns(List<Column> columns) {
    begin('T').writeShort(columns.size());
    for (Column column : columns) {
      string(column.name);
      buffer.writeInt(column.table).writeShort(column.position);
      buffer.writeInt(column.oid).writeShort(column.size);
      buffer.writeInt(column.modifier).writeShort(column.binary ? 1 : 0);
    }
    end();
  }

  public void row(byte[] @Nullable [] values) {
    begin('D').writeShort(values.length);
    for (byte[] value : values) {
      if (value == null) {
        buffer.writeInt(-1);
      } else {
        buffer.writeInt(value.length).writeBytes(value);
      }
    }
    end();
  }

  /** Begins a COPY to the client, with all columns as text. */
  public void copyOut(int columns) {
    begin('H').writeByte(0).writeShort(columns).writeZero(Short.BYTES * columns);
    end();
  }

  /** Begins a COPY from the client. */
  public void copyIn(int columns, boolean binary) {
    int format = binary ? 1 : 0;
    begin('G').writeByte(format).writeShort(columns);
    for (int i = 0; i < columns; i++) {
      buffer.writeShort(format);
    }
    end();
  }

  public void copyData(Consumer<ByteBuf> line) {
    line.accept(begin('d'));
    end();
  }

  public void complete(String tag) {
    begin('C');
    string(tag);
    end();
  }

  /**
   * Adds an error.
   *
   * @param more further fields, by the letters that the protocol has for them
   */
  public void error(String severity, String sqlState, String message, Map<Character, String> more) {
    report('E', severity, sqlState, message, more);
  }

  public void warning(String sqlState, String message) {
    report('N', "WARNING", sqlState, message, Map.of());
  }

  private void report(
      char type, String severity, String sqlState, String message, Map<Character, String> more) {
    begin(type);
    field('S', severity);
    field('V', severity);
    field('C', sqlState);
    field('M', message);
    more.forEach(this::field);
    buffer.writeByte(0);
    end();
  }

  public int size() {
    return buffer.writerIndex();
  }

  ByteBuf take() {
    ByteBuf taken = buffer;
    buffer = Unpooled.buffer(Math.min(taken.writerIndex() + 256, 128 << 10));
    return taken;
  }

  private void field(char code, String text) {
    buffer.writeByte(code);
    string(text);
  }

  private void string(String text) {
    buffer.writeCharSequence(text.replace('\0', ' '), StandardCharsets.UTF_8);
    buffer.writeByte(0);
  }

  private ByteBuf begin(char type) {
    start = buffer.writeByte(type).writerIndex();
    return buffer.writeInt(0);
  }

  private void end() {
    buffer.setInt(start, buffer.writerIndex() - start);
  }
}
