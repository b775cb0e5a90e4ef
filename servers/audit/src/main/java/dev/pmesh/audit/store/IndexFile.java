package dev.pmesh.audit.store;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import dev.pmesh.protocol.audit.wire.Run;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The index of a sealed segment: a header block, then the ids, terms and runs as sorted keys in
 * checksummed blocks. It costs no memory, and can always be rebuilt from the log.
 */
final class IndexFile implements Index {
  private static final int MAGIC = 0x504d4149; // PMAI
  private static final int VERSION = 1;
  private static final int BLOCK_BYTES = 2048;
  private static final int KEYS_PER_BLOCK = (BLOCK_BYTES - Frames.HEADER_BYTES) / Key.BYTES;

  private final Disk.File file;
  private final Function<@Nullable IOException, DamageException> damage;
  private final Times times;
  private final int termsStart;
  private final int runsStart;
  private final int end;

  private IndexFile(
      Disk.File file, ByteBuffer header, Function<@Nullable IOException, DamageException> damage) {
    this.file = file;
    this.damage = damage;
    times = new Times(header.getLong(), header.getLong(), header.getLong());
    termsStart = header.getInt();
    runsStart = termsStart + header.getInt();
    end = runsStart + header.getInt();
  }

  /** Null unless the file is a finished index of this version, for a log of this size. */
  static @Nullable IndexFile open(
      Disk.File file, long logBytes, Function<@Nullable IOException, DamageException> damage)
      throws IOException {
    ByteBuffer header = Frames.payload(file.readIfSound(0, BLOCK_BYTES));
    boolean valid =
        header != null
            && header.getInt() == MAGIC
            && header.getInt() == VERSION
            && header.getLong() == logBytes;
    return header != null && valid ? new IndexFile(file, header, damage) : null;
  }

  static void write(Disk.File file, MemoryIndex index, long logBytes) throws IOException {
    List<Key> runs =
        index.runs().stream()
            .map(r -> new Key(r.getIncarnation(), r.getTo(), 0, (int) (r.getTo() - r.getFrom())))
            .toList();
    Iterable<Key> keys = Iterables.concat(index.table(Table.IDS), index.table(Table.TERMS), runs);
    ByteBuffer blocks =
        ByteBuffer.allocate(((index.size() + runs.size()) / KEYS_PER_BLOCK + 1) * BLOCK_BYTES);
    for (List<Key> some : Iterables.partition(keys, KEYS_PER_BLOCK)) {
      ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES - Frames.HEADER_BYTES);
      some.forEach(key -> key.put(block));
      Frames.put(blocks, block.array());
    }
    file.truncate(0);
    file.write(BLOCK_BYTES, blocks.flip());
    // The header goes last, so that a valid one vouches for the blocks.
    file.sync();
    Times times = index.times();
    ByteBuffer fields = ByteBuffer.allocate(52).putInt(MAGIC).putInt(VERSION).putLong(logBytes);
    fields.putLong(times.minMillis()).putLong(times.maxMillis()).putLong(times.agesFromMillis());
    fields.putInt(index.table(Table.IDS).size()).putInt(index.table(Table.TERMS).size());
    ByteBuffer header = ByteBuffer.allocate(BLOCK_BYTES);
    Frames.put(header, fields.putInt(runs.size()).array());
    file.write(0, header.flip());
    file.sync();
  }

  @Override
  public Iterator<Key> range(Table table, Key from, Key to, boolean descending) {
    int low = table == Table.IDS ? 0 : termsStart;
    int high = table == Table.IDS ? termsStart : runsStart;
    Reader reader = new Reader();
    int found = reader.firstFrom(descending ? to : from, low, high);
    return new AbstractIterator<>() {
      private int next = descending ? found - 1 : found;

      @Override
      protected @Nullable Key computeNext() {
        if (next < low || next >= high) {
          return endOfData();
        }
        Key key = reader.get(next);
        next += descending ? -1 : 1;
        return key.compareTo(from) >= 0 && key.compareTo(to) < 0 ? key : endOfData();
      }
    };
  }

  @Override
  public List<Run> runs() {
    Reader reader = new Reader();
    List<Run> runs = new ArrayList<>();
    for (int i = runsStart; i < end; i++) {
      Key key = reader.get(i);
      runs.add(IdSet.run(key.major(), key.minor() - key.count(), key.minor()));
    }
    return runs;
  }

  @Override
  public Times times() {
    return times;
  }

  /** Reads keys by number, keeping the block that it read last. */
  private final class Reader {
    private int number = -1;
    private ByteBuffer block = ByteBuffer.allocate(0);

    Key get(int position) {
      if (position / KEYS_PER_BLOCK != number) {
        block = load(position / KEYS_PER_BLOCK);
        number = position / KEYS_PER_BLOCK;
      }
      return Key.get(block, position % KEYS_PER_BLOCK * Key.BYTES);
    }

    int firstFrom(Key bound, int low, int high) {
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (get(middle).compareTo(bound) < 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }

    private ByteBuffer load(int wanted) {
      try {
        ByteBuffer payload = Frames.payload(file.read((wanted + 1L) * BLOCK_BYTES, BLOCK_BYTES));
        if (payload == null) {
          throw damage.apply(null);
        }
        return payload;
      } catch (IOException e) {
        throw damage.apply(e);
      }
    }
  }
}
